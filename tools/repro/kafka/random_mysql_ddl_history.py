#!/usr/bin/env python3
"""P3, P282, P283: random DML and DDL on a Kafka source of MySQL, while nodes, the broker, Kafka Connect and the database are killed.

After each round, a table must equal MySQL's. It may fail instead only after DDL for which docs/kafka.md says so, and may lack only the columns
that were added or renamed since its snapshot. A new snapshot, which another fault and more statements interrupt, must then repair it.
`--control` injects no faults.
"""

import sys
import time
from contextlib import suppress
from dataclasses import dataclass, field
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))
from cluster import get_micros, require, shorten_text
from debezium_history import FaultHistory, run_history
from debezium_source import EQUAL, REFUSED, STOPPED, WRONG, Case, Outcome

TABLE_COUNT = 10


@dataclass(frozen=True)
class ColumnType:
    """declarations are in the order of widening. In value_sql, {v} is a non-negative integer."""
    declarations: tuple[str, ...]
    value_sql: str
    default_sql: str


INTEGER = ColumnType(("smallint", "int", "bigint"), "{v} % 30000", "7")
TEXT = ColumnType(("varchar(30)", "varchar(40)", "varchar(300)"), "concat('é', {v})", "'default'")
TIMESTAMP = ColumnType(("timestamp",), "from_unixtime(1700000000 + {v})", "'2020-01-02 03:04:05'")
COLUMN_TYPES = [
    INTEGER, TEXT, TIMESTAMP, ColumnType(("decimal(12,2)", "decimal(15,2)"), "{v} / 4", "1.25"),
    ColumnType(("date",), "from_days(730000 + {v} % 9000)", "'2020-01-02'"),
    ColumnType(("datetime",), "from_unixtime(1600000000 + {v})", "'2021-01-02 03:04:05'"),
    ColumnType(("enum('a','b')", "enum('a','b','c')"), "elt(1 + {v} % 2, 'a', 'b')", "'b'")]

# In these statements, {t} is a table, {n} an unused number, {k} the key, {c} another column and {v} a value of it.
DML_STATEMENTS = [
    "UPDATE {t} SET {c} = {v} WHERE {k} % 3 = {n} % 3", "UPDATE {t} SET {c} = NULL WHERE {k} % 5 = 0", "UPDATE {t} SET {c} = DEFAULT WHERE {k} % 2 = 0",
    "UPDATE {t} SET {k} = {n} * 100 ORDER BY {k} LIMIT 1", "DELETE FROM {t} WHERE {k} % 4 = {n} % 4", "REPLACE INTO {t} ({k}) SELECT {k} FROM {t} ORDER BY 1 LIMIT 2",
    "BEGIN; DELETE FROM {t}; ROLLBACK", "BEGIN; UPDATE {t} SET {c} = {v}; SAVEPOINT first; DELETE FROM {t}; ROLLBACK TO first; COMMIT"]
ONLINE_STATEMENTS = [
    "TRUNCATE {t}", "TRUNCATE TABLE shop.{t}", "ALTER TABLE {t} ALTER {c} SET DEFAULT {default}", "ALTER TABLE {t} ALTER {c} SET DEFAULT NULL",
    "CREATE INDEX index_{n} ON {t} ({c})", "ALTER TABLE {t} ADD INDEX index_{n} ({c}); DROP INDEX index_{n} ON {t}", "ALTER TABLE {t} COMMENT 'version {n}'",
    "ALTER TABLE {t} ENGINE = InnoDB", "ALTER TABLE {t} FORCE, ALGORITHM = COPY", "OPTIMIZE TABLE {t}", "ANALYZE TABLE {t}", "CREATE USER user_{n}"]
ONLINE_PARTITION_STATEMENTS = [
    "ALTER TABLE {t} ADD PARTITION PARTITIONS 1", "ALTER TABLE {t} ADD PARTITION PARTITIONS 2; ALTER TABLE {t} COALESCE PARTITION 1", "ALTER TABLE {t} REBUILD PARTITION p0"]
UNRECORDED_PARTITION_STATEMENTS = [
    "ALTER TABLE {t} TRUNCATE PARTITION p0", "ALTER TABLE {t} REMOVE PARTITIONING; ALTER TABLE {t} PARTITION BY HASH ({k}) PARTITIONS 2",
    "ALTER TABLE {t} PARTITION BY LIST ({k} % 2) (PARTITION p0 VALUES IN (0), PARTITION p1 VALUES IN (1)); ALTER TABLE {t} DROP PARTITION p1; "
    "ALTER TABLE {t} PARTITION BY HASH ({k}) PARTITIONS 2",
    "CREATE TABLE spare_{n} LIKE {t}; ALTER TABLE spare_{n} REMOVE PARTITIONING; ALTER TABLE spare_{n} FORCE; ALTER TABLE {t} FORCE; "
    "ALTER TABLE {t} EXCHANGE PARTITION p0 WITH TABLE spare_{n}; DROP TABLE spare_{n}"]


@dataclass(frozen=True)
class Column:
    name: str
    type: ColumnType
    width_index: int = 0

    def format_declaration(self) -> str:
        return f"{self.name} {self.type.declarations[self.width_index]} NULL"


@dataclass
class Table:
    """
    columns starts with the key, and is empty if the table does not exist. known_columns also has those that were removed since the snapshot,
    and new_names are those that the mirror may lack.
    """
    name: str
    columns: list[Column] = field(default_factory=list)
    is_partitioned: bool = False
    known_columns: list[Column] = field(default_factory=list)
    new_names: set[str] = field(default_factory=set)
    may_fail: bool = False

    def remove_column(self, column: Column) -> None:
        """Dropping a column is online only if its neighbors, including the removed ones, have other types."""
        self.columns.remove(column)
        self.may_fail |= column.name in self.new_names
        names = {kept.name for kept in self.columns}
        # An enum and a varchar can have one mirrored type.
        types = [TEXT if "enum" in known.type.declarations[0] else known.type for known in self.known_columns]
        kept_indexes = [index for index, known in enumerate(self.known_columns) if known.name in names and known.name not in self.new_names]
        for previous_index, index, next_index in zip([-1, *kept_indexes], kept_indexes, [*kept_indexes[1:], len(types)]):
            self.may_fail |= types[previous_index + 1:next_index].count(types[index]) > 1

    def add_column(self, column: Column, index: int) -> None:
        self.columns.insert(index, column)
        self.known_columns.append(column)
        self.new_names.add(column.name)


class History(FaultHistory):
    def __init__(self, case: Case, seed: int) -> None:
        super().__init__(case, seed)
        self.tables: dict[str, Table] = {}
        self.may_have_unread_renames = False
        self.last_statement_time = 0.0
        self.has_atomic_exchange = False  # Debezium loses a column in such a statement, and fails at the table's next change.

    def create_database(self) -> None:
        # These rows make a snapshot last long enough for a fault to interrupt it.
        self.case.create_mysql("CREATE TABLE bulk (bulk_id int PRIMARY KEY)", "INSERT INTO bulk VALUES " + ", ".join(f"({index})" for index in range(3000)))
        self.case.settings["connect.keep.alive.interval.ms"] = 5000  # By default, Debezium can take a minute to notice a restart of MySQL.
        self.tables["bulk"] = Table("bulk", [Column("bulk_id", INTEGER, 1)])
        for _ in range(TABLE_COUNT):
            self.create_table()
        self.reset_tables()

    def reset_tables(self) -> None:
        for table in self.tables.values():
            table.known_columns, table.new_names, table.may_fail = list(table.columns), set(), False

    def allocate_number(self) -> int:
        self.number += 1
        return self.number

    def execute_sql(self, sql: str) -> None:
        print(sql, flush=True)
        self.counts["statements"] += 1
        self.case.execute_sql(*sql.split("; "))
        self.last_statement_time = time.time()

    def create_column(self) -> Column:
        return Column(f"column_{self.allocate_number()}", self.generator.choice(COLUMN_TYPES))

    def choose_column(self, table: Table) -> Column:
        return self.generator.choice(table.columns[1:])

    def list_existing_tables(self) -> list[Table]:
        return [table for table in self.tables.values() if len(table.columns) > 1]

    def define_table(self, name: str, columns: list[Column], is_partitioned: bool = False, may_fail: bool = False) -> Table:
        self.tables[name] = Table(name, list(columns), is_partitioned, list(columns), may_fail=may_fail)
        return self.tables[name]

    def execute_template(self, table: Table, templates: list[str]) -> None:
        column, number, key_name = self.choose_column(table), self.allocate_number(), table.columns[0].name
        self.execute_sql(self.generator.choice(templates).format(t=table.name, n=number, k=key_name, c=column.name, default=column.type.default_sql,
                                                                 v=column.type.value_sql.format(v=f"({key_name} + {number})")))

    def insert_rows(self, table: Table) -> None:
        """Each column gets other values, so that an exchange of columns changes the rows."""
        values = ", ".join(column.type.value_sql.format(v=f"(id + {index})") for index, column in enumerate(table.columns[1:]))
        ids = f"SELECT {self.allocate_number()} * 100 + ordinal id FROM JSON_TABLE('{[0] * self.generator.randint(4, 12)}', '$[*]' COLUMNS (ordinal FOR ORDINALITY)) j"
        self.execute_sql(f"INSERT INTO {table.name} SELECT id, {values} FROM ({ids}) ids")

    def create_table(self, name: str = "") -> None:
        number = self.allocate_number()
        columns = [Column(f"id_{number}", INTEGER, 1), *(self.create_column() for _ in range(self.generator.randint(2, 5)))]
        table = self.define_table(name or f"table_{number}", columns, self.generator.random() < 0.4)
        self.execute_sql(f"CREATE TABLE {table.name} (id_{number} int PRIMARY KEY, {', '.join(column.format_declaration() for column in columns[1:])})"
                         + f" PARTITION BY HASH (id_{number}) PARTITIONS 2" * table.is_partitioned)
        self.insert_rows(table)

    def copy_table(self, table: Table) -> None:
        name, is_like = f"table_{self.allocate_number()}", self.generator.random() < 0.5
        self.execute_sql(f"CREATE TABLE {name} LIKE {table.name}; INSERT INTO {name} SELECT * FROM {table.name}" if is_like
                         else f"CREATE TABLE {name} (PRIMARY KEY ({table.columns[0].name})) SELECT * FROM {table.name}")
        self.define_table(name, table.columns, table.is_partitioned and is_like)

    def drop_table(self, table: Table) -> None:
        self.execute_sql(f"DROP TABLE {table.name}")
        self.define_table(table.name, [], may_fail=True)
        self.create_table(self.generator.choice(["", table.name]))
        self.tables[table.name].may_fail = True

    def rename_table(self, table: Table) -> None:
        name = self.generator.choice([f"table_{self.allocate_number()}", *(other.name for other in self.tables.values() if not other.columns)][:2])
        self.execute_sql(self.generator.choice(["RENAME TABLE {} TO {}", "ALTER TABLE {} RENAME TO {}"]).format(table.name, name))
        self.define_table(name, table.columns, table.is_partitioned, True)
        self.define_table(table.name, [], may_fail=True)

    def swap_tables(self, table: Table) -> None:
        other = self.generator.choice([other for other in self.list_existing_tables() if other is not table])
        separator = self.generator.choice([", ", "; RENAME TABLE "])
        self.execute_sql("RENAME TABLE " + separator.join([f"{table.name} TO spare", f"{other.name} TO {table.name}", f"spare TO {other.name}"]))
        self.define_table(table.name, other.columns, other.is_partitioned, True)
        self.define_table(other.name, table.columns, table.is_partitioned, True)

    def replace_by_copy(self, table: Table) -> None:
        """These are the statements of pt-online-schema-change, with a copy that lacks some rows."""
        self.execute_template(table, ["CREATE TABLE _{t}_new LIKE {t}; INSERT INTO _{t}_new SELECT * FROM {t} WHERE {k} % 3 > 0; "
                                      "RENAME TABLE {t} TO _{t}_old, _{t}_new TO {t}; DROP TABLE _{t}_old"])
        table.may_fail = True

    def add_column(self, table: Table) -> None:
        column = self.create_column()
        index = self.generator.choice([len(table.columns)] * 4 + [1])
        default_sql = self.generator.choice(["", f" DEFAULT {column.type.default_sql}"])
        self.execute_sql(f"ALTER TABLE {table.name} ADD {column.format_declaration()}{default_sql} AFTER {table.columns[index - 1].name}")
        table.may_fail |= index < len(table.columns)
        table.add_column(column, index)

    def drop_column(self, table: Table) -> None:
        if len(table.columns) > 2:
            column = self.choose_column(table)
            self.execute_sql(f"ALTER TABLE {table.name} DROP {column.name}")
            table.remove_column(column)

    def rename_column(self, table: Table) -> None:
        old = self.choose_column(table)
        column, index = Column(f"column_{self.allocate_number()}", old.type, old.width_index), table.columns.index(old)
        clause = self.generator.choice([f"RENAME COLUMN {old.name} TO {column.name}", f"CHANGE {old.name} {column.format_declaration()}"])
        self.execute_sql(f"ALTER TABLE {table.name} {clause}")
        table.remove_column(old)
        table.add_column(column, index)

    def widen_column(self, table: Table) -> None:
        old = self.choose_column(table)
        column = Column(old.name, old.type, min(old.width_index + 1, len(old.type.declarations) - 1))
        self.execute_sql(f"ALTER TABLE {table.name} MODIFY {column.format_declaration()}")
        table.columns[table.columns.index(old)] = column

    def reuse_column_name(self, table: Table) -> None:
        first, second = self.choose_column(table), self.choose_column(table)
        first_index, second_index = table.columns.index(first), table.columns.index(second)
        if first == second:
            column = Column(first.name, self.generator.choice([first.type, *COLUMN_TYPES]))
            separator = self.generator.choice([",", f"; ALTER TABLE {table.name}"])
            self.execute_sql(f"ALTER TABLE {table.name} DROP {first.name}{separator} ADD {column.format_declaration()} DEFAULT {column.type.default_sql} "
                             f"AFTER {table.columns[first_index - 1].name}")
            table.columns[first_index] = column
        else:
            is_atomic = self.generator.random() < 0.3
            renames = [(first.name, second.name), (second.name, first.name)] if is_atomic else [
                (first.name, "spare"), (second.name, first.name), ("spare", second.name)]
            separator = ", " if is_atomic else f"; ALTER TABLE {table.name} "
            self.execute_sql(f"ALTER TABLE {table.name} " + separator.join(f"RENAME COLUMN {old} TO {new}" for old, new in renames))
            self.has_atomic_exchange |= is_atomic
            table.columns[first_index] = Column(second.name, first.type, first.width_index)
            table.columns[second_index] = Column(first.name, second.type, second.width_index)
        table.may_fail = True

    def convert_column(self, table: Table) -> None:
        """The column becomes a text, and can also move."""
        old = self.choose_column(table)
        column, index = Column(old.name, TEXT), self.generator.randint(1, len(table.columns) - 1)
        table.columns.remove(old)
        self.execute_sql(f"ALTER TABLE {table.name} MODIFY {column.format_declaration()} AFTER {table.columns[index - 1].name}")
        table.columns.insert(index, column)
        table.may_fail = True

    def alter_partitions(self, table: Table) -> None:
        if table.is_partitioned:
            is_unrecorded = self.generator.random() < 0.3
            self.execute_template(table, UNRECORDED_PARTITION_STATEMENTS if is_unrecorded else ONLINE_PARTITION_STATEMENTS)
            table.may_fail |= is_unrecorded

    def run_statements(self, count: int) -> None:
        weights_by_operation = {
            self.insert_rows: 22, lambda table: self.execute_template(table, DML_STATEMENTS): 26, lambda table: self.execute_template(table, ONLINE_STATEMENTS): 18,
            self.add_column: 4, self.drop_column: 4, self.rename_column: 3, self.widen_column: 6, self.alter_partitions: 9, self.copy_table: 2,
            lambda _: self.create_table(): 1, self.reuse_column_name: 2, self.convert_column: 1, self.drop_table: 1, self.rename_table: 1, self.swap_tables: 1,
            self.replace_by_copy: 1}
        for operation in self.generator.choices(list(weights_by_operation), list(weights_by_operation.values()), k=count):
            operation(self.generator.choice(self.list_existing_tables()))

    def wait_for_stream(self) -> bool:
        """Restart a failed task, as an operator would, until Debezium sends transactions. Return False if only a new snapshot can repair it."""
        case, start_offset, deadline = self.case, 0, time.monotonic() + 90
        while time.monotonic() < deadline:
            for task in case.get_connector_status()["tasks"]:
                if task["state"] == "FAILED":
                    print(f"failed task: {shorten_text(task['trace'].rpartition('Caused by')[2], 200)}", flush=True)
                    self.counts["failed tasks"] += 1
                    # After a restart, Debezium can apply its last DDL a second time (mysql_rename_stops_debezium.py).
                    has_repeated_ddl = case.has_trigger and "Trying to change column" in task["trace"]
                    has_lost_column = self.has_atomic_exchange and "internal schema size" in task["trace"]
                    if (has_repeated_ddl or has_lost_column) and case.settings.get("snapshot.mode") is None:
                        return False
                    case.kafka.send_request("POST", f"connectors/{case.name}/tasks/0/restart")
                    time.sleep(2)
            with suppress(AssertionError):  # The broker is starting.
                start_offset = start_offset or case.get_end_offset("transaction")
                if case.get_end_offset("transaction") >= start_offset + 10 and self.has_sent_present_transactions():
                    return True
            time.sleep(0.2)
        raise AssertionError(f"Debezium sends no transactions: connector_status={case.get_connector_status()}")

    def has_sent_present_transactions(self) -> bool:
        offsets = self.case.kafka.send_request("GET", f"connectors/{self.case.name}/offsets")["offsets"]
        return any(offset["offset"].get("ts_sec", 0) > self.last_statement_time for offset in offsets)

    def compare_columns(self, table: Table, columns: list[Column]) -> Outcome:
        items = ", ".join(column.name for column in columns) or "1"
        database_items = ", ".join(f"concat({column.name}, '+00')" if column.type == TIMESTAMP else column.name for column in columns) or "1"
        return self.case.compare_rows(f"SELECT {items} FROM {table.name}", f"SELECT {database_items} FROM {table.name}", delay_seconds=0)

    def is_justified(self, table: Table, outcome: Outcome) -> bool:
        if outcome.verdict != REFUSED:
            return outcome.verdict == EQUAL
        error = outcome.detail.partition("; source_error=")[0]
        if table.may_fail or not table.columns or (self.may_have_unread_renames and "can have been renamed from" in error):
            return True
        # A column or a table that has had no record is unknown to the mirror.
        return "does not exist" in error and not self.case.execute_sql(f"SELECT 1 FROM {table.name} LIMIT 1")

    def compare_tables(self, is_snapshot_interrupted: bool = False) -> bool:
        """Return whether the source needs a new snapshot."""
        if not self.wait_for_stream():
            self.may_have_unread_renames = True
            return True
        if error := self.case.wait_for_watermark(get_micros()):
            print(f"stopped: {error}", flush=True)
            self.counts[STOPPED] += 1
            require(self.case.has_trigger and ("take a new snapshot" if is_snapshot_interrupted else "restarted inside transaction") in error, f"the source has stopped: {error}")
            self.may_have_unread_renames = True
            return True
        needs_snapshot = False
        for table in self.tables.values():
            outcome = self.compare_columns(table, [column for column in table.columns if column.name not in table.new_names])
            if outcome.detail.startswith("SQLSTATE 42703") and (row_outcome := self.compare_columns(table, [])).verdict == WRONG:
                outcome = row_outcome
            for column in table.columns:
                if outcome.verdict == EQUAL and column.name in table.new_names:
                    new_outcome = self.compare_columns(table, [table.columns[0], column])
                    needs_snapshot |= new_outcome.verdict == REFUSED
                    outcome = outcome if new_outcome.verdict == REFUSED else new_outcome
            self.counts[outcome.verdict] += 1
            if outcome.verdict != EQUAL:
                print(f"table={table.name}: {outcome.verdict} {shorten_text(outcome.detail.partition('; source_error=')[0], 500)}", flush=True)
                needs_snapshot |= bool(table.columns)
            if not self.is_justified(table, outcome):
                print(f"violation: table={table.name}", flush=True)
                self.counts["violations"] += 1
                self.violations.append(shorten_text(f"table={table.name}: {outcome}", 500))
        return needs_snapshot

    def take_new_snapshot(self, is_interrupted: bool) -> None:
        print(f"new snapshot, {is_interrupted=}", flush=True)
        self.counts["new snapshots"] += 1
        self.reset_tables()
        self.has_atomic_exchange = False
        self.case.stop_connector()
        self.case.start_connector({"snapshot.mode": "always"})
        if is_interrupted:
            time.sleep(self.generator.uniform(0, 1.5))
            with self.inject_fault():
                self.run_statements(6)
            self.may_have_unread_renames |= any(table.may_fail for table in self.tables.values())
        self.wait_for_stream()
        self.case.stop_connector()
        self.case.start_connector({"snapshot.mode": None})

    def run_round(self) -> None:
        self.run_statements(20)
        with self.inject_fault():
            self.run_statements(15)
        self.run_statements(10)
        if not self.compare_tables():
            return
        self.take_new_snapshot(True)
        needs_snapshot = self.compare_tables(True)
        if needs_snapshot and self.may_have_unread_renames:
            self.take_new_snapshot(False)
            needs_snapshot = self.compare_tables()
        self.may_have_unread_renames = False
        if needs_snapshot:
            self.take_new_snapshot(False)
            self.compare_tables()
            require(not self.may_have_unread_renames, "the source has stopped after a snapshot without a fault")


run_history("random_mysql_ddl_history", History, 3)
