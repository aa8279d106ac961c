#!/usr/bin/env python3
"""P3, P282, P283: random DML and DDL on a Kafka source of PostgreSQL, while nodes, the broker, Kafka Connect and the database are killed.

After each round, a table must equal PostgreSQL's. It may fail instead only after DDL that changes rows without a record, and a new snapshot,
which another fault interrupts, must then repair it. `--control` injects no faults.
"""

import argparse
import random
import sys
from collections import Counter
from contextlib import ExitStack
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))
from cluster import require, run_main
from debezium_source import EQUAL, REFUSED, STOPPED, Case, start_servers

ROOT_NAMES = ["alpha", "beta", "gamma", "delta"]
FAULTS = ["none", "stop_connector", "kill_node", "kill_broker", "kill_worker", "kill_database"]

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


class History:
    def __init__(self, case: Case, seed: int) -> None:
        self.case, self.generator, self.number, self.counts = case, random.Random(seed), 1, Counter()
        self.altered_names: set[str] = set()

    def run_statements(self, count: int, unrecorded_probability: float) -> None:
        for _ in range(count):
            self.number += 1
            name, is_unrecorded = self.generator.choice(ROOT_NAMES), self.generator.random() < unrecorded_probability
            rows = f"SELECT id % 2, {self.number} * 100 + id, id FROM generate_series(1, {self.generator.randint(2, 99)}) id"
            sql = self.generator.choice(UNRECORDED_STATEMENTS if is_unrecorded else ONLINE_STATEMENTS).format(t=name, n=self.number, rows=rows)
            print(sql, flush=True)
            self.case.execute_sql(sql)
            self.altered_names.update([name] * is_unrecorded)

    def inject_fault(self, statement_count: int) -> None:
        """Run statement_count statements during the outage."""
        case, kafka = self.case, self.case.kafka
        fault = self.generator.choice(FAULTS) if case.has_trigger else "none"
        print(fault, flush=True)
        self.counts[fault] += 1
        if fault == "stop_connector":
            case.stop_connector()
        elif fault == "kill_node":
            case.cluster.kill_nodes([node["pid"] for node in self.generator.sample(case.cluster.nodes, self.generator.randint(1, 3))])
        elif fault == "kill_database":
            case.database.server.stop_server()
            case.database.server.start_server()
        elif fault != "none":
            kafka.kill_process(fault.removeprefix("kill_"))
        self.run_statements(statement_count, 0.05)
        if fault == "kill_node":
            case.cluster.start("1g")
        elif fault == "kill_broker":
            kafka.start_broker()
        elif fault == "kill_worker":
            kafka.start_worker()
        if fault in ("stop_connector", "kill_worker"):
            case.start_connector()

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
        self.inject_fault(6)
        self.run_statements(4, 0.05)
        if not self.compare_tables():
            return
        self.altered_names.clear()
        self.case.take_new_snapshot()
        self.counts["new snapshots"] += 1
        self.inject_fault(0)
        if self.compare_tables(self.case.has_trigger):
            self.case.take_new_snapshot()
            require(not self.compare_tables(), "a snapshot without a fault has not repaired the source")


def main() -> tuple[bool, str]:
    parser = argparse.ArgumentParser()
    parser.add_argument("--control", action="store_true")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--rounds", type=int, default=6)
    options = parser.parse_args()
    broker_settings = {"broker.session.timeout.ms": 4000, "broker.heartbeat.interval.ms": 500}
    with start_servers(broker_settings, {"offset.flush.interval.ms": 1000}) as (cluster, kafka), ExitStack() as cleanup:
        case = Case("shop", cluster, kafka, cleanup, not options.control)
        case.create_postgres(*("CREATE TABLE @ (@_part int, @_id int, @_value int, PRIMARY KEY (@_part, @_id)) PARTITION BY LIST (@_part); "
                               "CREATE TABLE @_0 PARTITION OF @ FOR VALUES IN (0); CREATE TABLE @_1 PARTITION OF @ FOR VALUES IN (1); "
                               "INSERT INTO @ VALUES (0, 0, 0), (1, 1, 1)".replace("@", name) for name in ROOT_NAMES),
                             "CREATE TABLE marker (marker_id int PRIMARY KEY); INSERT INTO marker VALUES (1)",
                             publication=f"TABLE marker, {', '.join(ROOT_NAMES)} WITH (publish_via_partition_root)")
        case.start_mirroring()
        history = History(case, options.seed)
        for _ in range(options.rounds):
            history.run_round()
    return True, f"counts={dict(history.counts)}"


run_main("random_postgres_ddl_history", main)
