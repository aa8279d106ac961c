#!/usr/bin/env python3
"""Runs random DML, DDL, savepoints and cursors on writable tables and on PostgreSQL, and compares each outcome and all rows.

Successive transactions use different nodes. With --faults, a node restarts between some of them.
"""

import argparse
import random
import signal
import sys
import time
from collections import Counter
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))

from cluster import run_main, shorten_text
from fault_cluster import FaultCluster, create_fault_cluster, log_event
from pgwire import Connection, Row, SqlError
from postgres_source import Server

parser = argparse.ArgumentParser(description=__doc__)
parser.add_argument("--seed", type=int, default=1)
parser.add_argument("--seconds", type=int, default=90)
parser.add_argument("--faults", action="store_true")
OPTIONS = parser.parse_args()

TABLES, COLUMNS = ("w.p", "w.q", "w.r", "scratch"), ("k", "a", "b", "c", "d")
TYPES = ("smallint", "integer", "bigint", "numeric(12,2)", "numeric(24,4)", "numeric", "float8", "text", "varchar(5)", "varchar(30)")
# PostgreSQL checks a deferrable key after each statement, as the product checks every key.
DEFERRABLE = "/*deferrable*/"


class Mismatch(Exception):
    pass


class Comparison:
    def __init__(self, cluster: FaultCluster, oracle: Connection) -> None:
        self.cluster, self.oracle, self.generator = cluster, oracle, random.Random(OPTIONS.seed)
        self.connections: dict[int, Connection] = {}
        self.connection = self.select_node(1)
        self.statements: list[str] = []
        self.counts: Counter[str] = Counter()

    def select_node(self, node_id: int) -> Connection:
        if node_id not in self.connections:
            self.connections[node_id] = self.cluster.open_connection(node_id)
        return self.connections[node_id]

    def compare_statement(self, sql: str, parameters: tuple[str, ...] = ()) -> bool:
        """Return whether both servers accept sql. The product's documented refusals abort the transaction on both."""
        def execute_statement(connection: Connection, text: str) -> Counter[Row] | SqlError:
            try:
                return Counter(connection.execute(text, parameters).rows)
            except SqlError as error:
                return error
        actual = execute_statement(self.connection, sql)
        is_refused = isinstance(actual, SqlError) and actual.sqlstate == "0A000"
        expected = execute_statement(self.oracle, "SELECT 1 / 0" if is_refused else sql.replace(DEFERRABLE, "DEFERRABLE"))
        outcome = actual.sqlstate if isinstance(actual, SqlError) else "accepted"
        self.counts[outcome] += 1
        if not sql.startswith("SELECT * FROM"):
            self.statements.append(f"{sql}; -- {outcome} {parameters or ''}")
        if isinstance(actual, SqlError) != isinstance(expected, SqlError) or outcome.startswith("XX"):
            raise Mismatch(f"OUTCOME {sql}: actual={shorten_text(actual, 200)} expected={shorten_text(expected, 200)}")
        if isinstance(actual, Counter) and actual != expected:
            raise Mismatch(f"ROWS {sql}: missing={list(expected - actual)[:3]} unexpected={list(actual - expected)[:3]}")
        return outcome == "accepted"

    def list_columns(self, table: str) -> list[str]:
        return [row[0] for row in self.oracle.execute(f"SELECT attname FROM pg_attribute WHERE attrelid = to_regclass('{table}') AND attnum > 0 AND NOT attisdropped ORDER BY attnum").rows] or ["k"]

    def generate_statement(self) -> tuple[str, tuple[str, ...]]:
        pick, number = self.generator.choice, self.generator.randrange
        table, other = pick(TABLES), pick(TABLES)
        columns, other_columns = self.list_columns(table), self.list_columns(other)
        column, second, other_column, new_column = pick(columns), pick(columns), pick(other_columns), pick(COLUMNS)
        key, other_key = columns[0], other_columns[0]
        integer, other_integer = f"t.{pick(columns)}::numeric::integer", f"o.{other_column}::numeric::integer"
        condition = pick((f"{integer} % {number(2, 9)} = 1", f"t.{column} = '{number(30)}'", f"t.{column} IS NULL", f"t.{column} > '{number(3000)}'", "true",
                          f"{integer} IN (SELECT {other_integer} FROM {other} o)", f"NOT EXISTS (SELECT 1 FROM {other} o WHERE {other_integer} = t.{key}::numeric::integer + 1)",
                          f"{integer} < (SELECT avg({other_integer}) FROM {other} o)"))
        value = pick((f"{integer} + {number(4)}", f"{number(50)}", "NULL", "DEFAULT", f"{integer} * 0.25", f"(SELECT count(*) FROM {other})",
                      f"(SELECT max({other_integer}) FROM {other} o WHERE o.{other_key}::numeric::integer = t.{key}::numeric::integer)"))
        first, row_count = number(3000), pick((1, 5, 40, 40, 3000, 25_000))
        distinct_rows = f"(SELECT {other_integer} v, count(*) n FROM {other} o GROUP BY 1) s"
        return pick([
            *[(f"INSERT INTO {table} SELECT {', '.join(['n'] + [pick(('n % 7', 'n', 'nullif(n % 50, 3)', 'n * 0.25')) for _ in columns[1:number(1, 6)]])} FROM generate_series({first}, {first + row_count}) n", ())] * 4,
            *[(f"INSERT INTO {table} ({key}) VALUES ($1), ($2)", (str(number(9000)), str(number(9000))))] * 2,
            (f"INSERT INTO {table} ({column}) SELECT DISTINCT {other_integer} + {first} FROM {other} o ORDER BY 1 LIMIT 300", ()),
            (f"INSERT INTO {table} DEFAULT VALUES", ()),
            *[(f"UPDATE {table} t SET {column} = {value} WHERE {condition}", ())] * 4,
            (f"UPDATE {table} t SET ({column}, {second}) = ({value}, {integer}) WHERE {condition}", ()),
            (f"UPDATE {table} t SET {column} = $1 WHERE t.{key} = $2", (str(number(99)), str(number(3000)))),
            (f"UPDATE {table} t SET {column} = s.n FROM {distinct_rows} WHERE s.v = {integer}", ()),
            *[(f"DELETE FROM {table} t WHERE {condition}", ())] * 2,
            (f"DELETE FROM {table} t USING {other} o WHERE {other_integer} = t.{key}::numeric::integer + 3", ()),
            *[(f"MERGE INTO {table} t USING {distinct_rows} ON s.v = {integer} " + " ".join(self.generator.sample((
                f"WHEN MATCHED AND s.v % 3 = 0 THEN DELETE", f"WHEN MATCHED AND s.n > 1 THEN DO NOTHING", f"WHEN MATCHED AND s.v > 5 THEN UPDATE SET {column} = {value}",
                f"WHEN NOT MATCHED AND s.v % 2 = 0 THEN INSERT ({key}) VALUES (s.v)", f"WHEN NOT MATCHED BY SOURCE AND {integer} % 5 = 0 THEN DELETE",
                f"WHEN NOT MATCHED BY SOURCE AND {integer} % 2 = 0 THEN UPDATE SET {second} = {value}"), number(1, 5))), ())] * 3,
            (pick((f"TRUNCATE {table}", f"DROP TABLE {table}", f"ALTER TABLE {table} RENAME TO {pick('pqr')}" if table != "scratch" else f"TRUNCATE {table}")), ()),
            (f"ALTER TABLE w.p RENAME TO former; ALTER TABLE w.q RENAME TO p; ALTER TABLE w.former RENAME TO q", ()),
            *[(f"ALTER TABLE {table} ADD {new_column} {pick(TYPES)} {pick(('', 'DEFAULT 7', 'DEFAULT 2.5', 'NOT NULL DEFAULT 3', 'NOT NULL', f'UNIQUE {DEFERRABLE}'))}", ())] * 2,
            (f"ALTER TABLE {table} DROP {column}" + pick(("", f", ADD {column} integer DEFAULT 11")) if len(columns) > 2 else "SELECT 1", ()),
            (f"ALTER TABLE {table} RENAME {column} TO {new_column}", ()),
            *[(f"ALTER TABLE {table} ALTER {column} TYPE {pick(TYPES)}", ())] * 2,
            *[(f"ALTER TABLE {table} ALTER {column} {pick(('SET DEFAULT 5', 'SET DEFAULT 1.255', 'DROP DEFAULT', 'SET NOT NULL', 'DROP NOT NULL'))}", ())] * 2,
            (f"ALTER TABLE {table} ADD {pick(('UNIQUE', 'PRIMARY KEY', 'UNIQUE NULLS NOT DISTINCT'))} ({', '.join(dict.fromkeys((column, second)))}) {DEFERRABLE}", ()),
            (f"CREATE {'TEMP' * (table == 'scratch')} TABLE IF NOT EXISTS {table} AS SELECT * FROM {other}", ()),
            (f"CREATE {'TEMP' * (table == 'scratch')} TABLE IF NOT EXISTS {table} (LIKE {other} {pick(('', 'INCLUDING ALL', 'INCLUDING DEFAULTS'))})", ()),
            *[(f"SELECT count(*), count({column}), min({column})::numeric::integer, max({column})::numeric::integer FROM {table} t WHERE {condition}", ())] * 2])

    def compare_tables(self) -> None:
        for table in TABLES:
            if self.oracle.execute(f"SELECT to_regclass('{table}')").rows[0][0]:
                self.compare_statement(f"SELECT * FROM {table}")

    def run_transaction(self) -> None:
        generator = self.generator
        for table in TABLES:
            if not self.oracle.execute(f"SELECT to_regclass('{table}')").rows[0][0]:
                self.compare_statement(f"CREATE {'TEMP' * (table == 'scratch')} TABLE {table} (k integer {generator.choice(('', f'PRIMARY KEY {DEFERRABLE}'))}, "
                                       f"a {generator.choice(TYPES)} DEFAULT 1, b {generator.choice(TYPES)})")
        if generator.random() < 0.4:
            self.compare_statement(*self.generate_statement())
            return
        self.compare_statement(f"BEGIN ISOLATION LEVEL {generator.choice(('READ COMMITTED', 'REPEATABLE READ'))}")
        for _ in range(generator.randrange(2, 12)):
            self.compare_statement(f"SAVEPOINT {generator.choice('xyz')}; SAVEPOINT latest")
            table, has_cursor = generator.choice(TABLES), generator.random() < 0.15
            has_cursor = has_cursor and self.compare_statement(f"DECLARE reader CURSOR FOR SELECT * FROM {table}")
            self.compare_statement("ROLLBACK TO latest" if not has_cursor else "SAVEPOINT latest")
            statement = self.generate_statement()
            # PostgreSQL refuses DDL on a table with an open cursor.
            if not (has_cursor and statement[0].startswith(("ALTER", "DROP", "TRUNCATE"))) and (not self.compare_statement(*statement) or generator.random() < 0.1):
                self.compare_statement("ROLLBACK TO latest")
            if has_cursor:
                self.compare_statement("FETCH ALL FROM reader; CLOSE reader")
            if generator.random() < 0.1 and not self.compare_statement(f"{generator.choice(('ROLLBACK TO', 'RELEASE'))} {generator.choice('xyz')}"):
                self.compare_statement("ROLLBACK TO latest")
            if generator.random() < 0.2:
                self.compare_tables()
        self.compare_statement("COMMIT" if generator.random() < 0.85 else "ROLLBACK")

    def run_round(self) -> None:
        for connection in (*self.connections.values(), self.oracle):
            connection.execute("ROLLBACK")
            connection.execute("DROP TABLE IF EXISTS scratch, w.p, w.q, w.r, w.former")
        self.statements = []
        for _ in range(25):
            self.run_transaction()
            self.compare_tables()
            if self.generator.random() < 0.3:
                self.compare_statement("DROP TABLE IF EXISTS scratch")
                node_id = self.generator.randint(1, 3)
                if OPTIONS.faults and self.generator.random() < 0.02:
                    self.counts["restarts"] += 1
                    self.cluster.kill_nodes(node_id, signal_number=self.generator.choice((signal.SIGKILL, signal.SIGTERM)))
                    self.connections.pop(node_id, None)
                    self.cluster.start_nodes(node_id)
                    self.cluster.wait_until_ready(node_id)
                self.connection = self.select_node(node_id)
                self.compare_tables()


def main() -> tuple[bool, str]:
    with create_fault_cluster() as cluster:
        server = Server(cluster.directory / "postgres", 18)
        server.initialize_directory()
        server.start_server()
        cluster.exit_stack.callback(server.stop_server)
        cluster.start_nodes(1, 2, 3)
        cluster.wait_until_ready(1, 2, 3)
        comparison = Comparison(cluster, Connection(server.port, "-c enable_nestloop=off", 60, "postgres"))
        comparison.compare_statement("CREATE SCHEMA w AUTHORIZATION livemirror")
        deadline, mismatch_count = time.monotonic() + OPTIONS.seconds, 0
        while time.monotonic() < deadline:
            try:
                comparison.run_round()
            except Mismatch as mismatch:
                mismatch_count += 1
                log_event(f"MISMATCH {mismatch}")
                print("\n".join(f"    {sql}" for sql in comparison.statements), flush=True)
        return mismatch_count == 0, f"{mismatch_count=} outcomes={dict(comparison.counts)}"


run_main("random_write_statements", main)
