#!/usr/bin/env python3
"""P3, P282, P283: random DML and DDL on a Kafka source of PostgreSQL, while nodes, the broker, Kafka Connect and the database are killed.

After each round, a table must equal PostgreSQL's. It may fail instead only after DDL that changes rows without a record, and a new snapshot,
which another fault interrupts, must then repair it. `--control` injects no faults.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))
from cluster import require
from debezium_history import FaultHistory, run_history
from debezium_source import EQUAL, REFUSED, STOPPED, Case

ROOT_NAMES = ["alpha", "beta", "gamma", "delta"]

# In these statements, {t} is a partitioned table, {n} an unused number, and {rows} some new rows.
ONLINE_STATEMENTS = [
    "INSERT INTO {t} {rows}", "UPDATE {t} SET {t}_value = {t}_value + 1 WHERE {t}_id % 3 = 0", "UPDATE {t} SET {t}_part = 1 - {t}_part WHERE {t}_part < 2",
    "DELETE FROM {t} WHERE {t}_id % 4 = {n} % 4", "TRUNCATE {t}", "TRUNCATE {t}; INSERT INTO {t} {rows}",
    "BEGIN; SAVEPOINT first; TRUNCATE {t}; INSERT INTO {t} {rows}; COMMIT", "BEGIN; TRUNCATE {t}_0; ROLLBACK", "ANALYZE {t}", "GRANT SELECT ON {t}, {t}_0, {t}_1 TO PUBLIC",
    "CREATE TABLE {t}_{n} PARTITION OF {t} FOR VALUES IN ({n}); INSERT INTO {t} VALUES ({n}, {n}, 0)",
    "CREATE TABLE {t}_{n} (LIKE {t}); ALTER TABLE {t} ATTACH PARTITION {t}_{n} FOR VALUES IN ({n})", "CREATE INDEX ON {t} ({t}_value)", "VACUUM FULL {t}"]
UNRECORDED_STATEMENTS = [
    "TRUNCATE {t}_0", "TRUNCATE {t}; INSERT INTO {t} {rows}; TRUNCATE {t}_1", "ALTER TABLE {t} ALTER {t}_value TYPE int USING {t}_value + 1",
    "CREATE TABLE {t}_{n} (LIKE {t}); INSERT INTO {t}_{n} VALUES ({n}, {n}, 0); ALTER TABLE {t} ATTACH PARTITION {t}_{n} FOR VALUES IN ({n})",
    "DROP TABLE {t}_1; CREATE TABLE {t}_1 PARTITION OF {t} FOR VALUES IN (1)"]


class History(FaultHistory):
    def __init__(self, case: Case, seed: int) -> None:
        super().__init__(case, seed)
        self.altered_names: set[str] = set()

    def create_database(self) -> None:
        self.case.create_postgres(*("CREATE TABLE @ (@_part int, @_id int, @_value int, PRIMARY KEY (@_part, @_id)) PARTITION BY LIST (@_part); "
                                    "CREATE TABLE @_0 PARTITION OF @ FOR VALUES IN (0); CREATE TABLE @_1 PARTITION OF @ FOR VALUES IN (1); "
                                    "INSERT INTO @ VALUES (0, 0, 0), (1, 1, 1)".replace("@", name) for name in ROOT_NAMES),
                                  "CREATE TABLE marker (marker_id int PRIMARY KEY); INSERT INTO marker VALUES (1)",
                                  publication=f"TABLE marker, {', '.join(ROOT_NAMES)} WITH (publish_via_partition_root)")

    def run_statements(self, count: int, unrecorded_probability: float) -> None:
        for _ in range(count):
            self.number += 1
            name, is_unrecorded = self.generator.choice(ROOT_NAMES), self.generator.random() < unrecorded_probability
            rows = f"SELECT id % 2, {self.number} * 100 + id, id FROM generate_series(1, {self.generator.randint(2, 99)}) id"
            sql = self.generator.choice(UNRECORDED_STATEMENTS if is_unrecorded else ONLINE_STATEMENTS).format(t=name, n=self.number, rows=rows)
            print(sql, flush=True)
            self.case.execute_sql(sql)
            self.altered_names.update([name] * is_unrecorded)

    def compare_tables(self, is_snapshot_interrupted: bool = False) -> bool:
        """Return whether the source needs a new snapshot, for a reason that the manual names."""
        needs_snapshot = False
        for name in ROOT_NAMES:
            outcome = self.case.compare_rows(f"SELECT * FROM {name}", delay_seconds=0)
            self.counts[outcome.verdict] += 1
            if outcome.verdict == STOPPED:
                print(outcome, [payload["type"] for payload in self.case.read_payloads("notification")][-30:], flush=True)
                require(("take a new snapshot" if is_snapshot_interrupted else "restarted inside transaction") in outcome.detail, f"table={name}: {outcome}")
                return True
            require(outcome.verdict == EQUAL or (outcome.verdict == REFUSED and name in self.altered_names), f"table={name}: {outcome}")
            needs_snapshot |= outcome.verdict == REFUSED
        return needs_snapshot

    def run_round(self) -> None:
        self.run_statements(8, 0.05)
        with self.inject_fault():
            self.run_statements(6, 0.05)
        self.run_statements(4, 0.05)
        if not self.compare_tables():
            return
        self.altered_names.clear()
        self.case.take_new_snapshot()
        self.counts["new snapshots"] += 1
        with self.inject_fault():
            pass
        if self.compare_tables(self.case.has_trigger):
            self.case.take_new_snapshot()
            require(not self.compare_tables(), "a snapshot without a fault has not repaired the source")


run_history("random_postgres_ddl_history", History, 6)
