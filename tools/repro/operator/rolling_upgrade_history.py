#!/usr/bin/env python3
"""Upgrades a loaded cluster of release 0.6.0 node by node, with one rollback, and compares every row with a model.

After each step it runs DDL through each node, reads tables and views on each node, and makes a backup. At the end it restores
each backup, compares its rows at the cut, and continues the senders into it. Half of the senders are of that release.
--control restarts the same nodes, but runs the release under test from the start.
"""

import argparse
import bisect
import random
import re
import signal
import sys
import time
import traceback
from contextlib import ExitStack

from procedures import get_earlier_launcher, get_http_address, parse_next_sequences, run_command

import cluster as cluster_module
from cluster import (LAUNCHER, Ingest, create_temporary_directory, encode_heartbeat, encode_transaction, get_micros, require,
                     run_main, wait_until)
from fault_cluster import FaultCluster, HistoryChecker, log_event, start_thread
from pgwire import Connection, SqlError, parse_timestamp

parser = argparse.ArgumentParser(description=__doc__)
parser.add_argument("--seed", type=int, default=1)
parser.add_argument("--steps", default="1:new,2:new,1:old,1:new,3:new", help="NODE_ID:RELEASE for each restart")
parser.add_argument("--kill", action="store_true", help="stop nodes with SIGKILL")
parser.add_argument("--s3", action="store_true")
parser.add_argument("--control", action="store_true")
OPTIONS = parser.parse_args()
LAUNCHERS = {"new": LAUNCHER, "old": LAUNCHER if OPTIONS.control else get_earlier_launcher("LIVEMIRROR_0_6_0")}
KEY_TYPES = {"by_integer": "bigint", "by_text": "text", "by_citext": "citext", "by_array": "numeric[]"}
KEY_FORMATS = {"by_integer": ["{}"], "by_text": ["k{}"], "by_citext": ["key{}", "KEY{}", "Key{}"],
               "by_array": ["{{{}}}", "{{{}.0}}", "{{{}.00}}"]}
KEY_COUNT = 8000
failures: list[str] = []


def record_failure(message: str) -> None:
    failures.append(message)
    log_event(f"VIOLATION {message}")


class UpgradeCluster(FaultCluster):
    def __init__(self, exit_stack: ExitStack) -> None:
        super().__init__(exit_stack.enter_context(create_temporary_directory()), exit_stack, OPTIONS.seed)
        self.row_sources: list[RowSource] = []
        exit_stack.push(lambda error_type, *_: self.print_diagnostics() if error_type else None)

    def print_diagnostics(self) -> None:
        traceback.print_exc() if sys.exception() else None
        for node_id in self.processes:
            lines = [line for line in (self.directory / f"node-{node_id}.log").read_text().splitlines() if re.search("ERROR|WARN|Exception", line)]
            for line in list({re.sub(r"\d+", "", line): line for line in lines}.values())[-10:]:
                log_event(f"{node_id=} {line}")
        log_event(self.describe_sources(1))

    def open_ingest(self, name: str) -> Ingest:
        cluster_module.LAUNCHER = LAUNCHERS["old" if len(self.ingests) % 2 else "new"]
        return super().open_ingest(name)

    def compare_rows(self, connection: Connection, label: str) -> None:
        """Compare scans, views and key lookups with the model at each result's snapshot."""
        for table in KEY_TYPES:
            keys = [KEY_FORMATS[table][0].format(key) for key in random.sample(range(KEY_COUNT), 2)]
            for relation, key in [(table, None), (f"{table}_view", None), *((table, key) for key in keys)]:
                column = "_source" if relation == table else "source_name"
                try:
                    result = connection.execute(f"SELECT {column}, id, amount, note FROM {relation}" + (f" WHERE id = '{key}'" if key else ""))
                except SqlError as error:
                    record_failure(f"{label} {relation=} {key=}: {error}")
                    return
                expected = sorted((source.name, *row) for source in self.row_sources
                                  for number, row in source.compute_rows(table, result.get_snapshot()).items()
                                  if key in (None, KEY_FORMATS[table][0].format(number)))
                if sorted(result.rows) != expected:
                    record_failure(f"{label} {relation=} {key=}: row_count={len(result.rows)} expected_count={len(expected)} "
                                   f"missing={list(set(expected) - set(result.rows))[:2]} extra={list(set(result.rows) - set(expected))[:2]}")


class RowSource:
    """Changes the tables of KEY_TYPES, and records each row's versions."""

    def __init__(self, cluster: UpgradeCluster, name: str) -> None:
        self.name, self.random = name, random.Random(f"{OPTIONS.seed}{name}")
        self.rows: dict[str, dict[int, tuple[str, str, str]]] = {table: {} for table in KEY_TYPES}
        self.versions: dict[str, list] = {table: [] for table in KEY_TYPES}
        self.log: list[bytes] = []
        self.clock, self.is_running, self.varies_keys = 0, True, False
        cluster.execute_sql(1, f"CREATE SOURCE {name}")
        cluster.row_sources.append(self)
        self.ingest = cluster.open_ingest(name)
        self.send_transaction(10000)
        self.thread = start_thread(self.send_transactions)

    def send_transactions(self) -> None:
        while self.is_running:
            self.send_transaction(self.random.choice((1, 5, 40)))
            time.sleep(0.04)

    def format_key(self, table: str, number: int) -> str:
        return self.random.choice(KEY_FORMATS[table][:3 if self.varies_keys else 1]).format(number)

    def send_transaction(self, change_count: int) -> None:
        self.clock, changes = max(self.clock + 1, get_micros()), []
        for _ in range(change_count):
            table = self.random.choice(list(KEY_TYPES))
            rows, number = self.rows[table], self.random.randrange(self.random.choice((10, KEY_COUNT)))
            key, amount, choice = self.format_key(table, number), str(self.random.getrandbits(30)), self.random.random()
            if number not in rows:
                rows[number] = (key, amount, f"note {amount}")
                changes.append({"op": "insert", "table": table, "row": dict(zip(("id", "amount", "note"), rows[number]))})
            elif choice < 0.3:
                del rows[number]
                changes.append({"op": "delete", "table": table, "key": {"id": key}})
            elif choice < 0.7:
                rows[number] = (key, amount, rows[number][2])
                changes.append({"op": "update", "table": table, "key": {"id": key}, "row": {"id": key, "amount": amount}})
            else:
                new_number = self.random.randrange(KEY_COUNT)
                new_number = number if new_number in rows else new_number
                rows[new_number] = (self.format_key(table, new_number), *rows.pop(number)[1:])
                changes.append({"op": "update", "table": table, "key": {"id": key}, "row": {"id": rows[new_number][0]}})
                self.versions[table].append((self.clock, new_number, rows[new_number]))
            self.versions[table].append((self.clock, number, rows.get(number)))
        self.log.append(encode_transaction(len(self.log) + 1, self.clock, changes))
        self.ingest.send(self.log[-1] + encode_heartbeat(self.clock))

    def compute_rows(self, table: str, snapshot: int) -> dict[int, tuple[str, str, str]]:
        versions = self.versions[table]
        rows = {number: row for _, number, row in versions[:bisect.bisect_right(versions, snapshot, key=lambda version: version[0])]}
        return {number: row for number, row in rows.items() if row}


def run_ddl(cluster: UpgradeCluster, node_id: int, suffix: str) -> None:
    table = random.choice(list(KEY_TYPES))
    cluster.execute_sql(
        node_id, f"ALTER TABLE {table} ADD COLUMN added_{suffix} int DEFAULT 7", f"ALTER TABLE {table} ADD COLUMN dropped_{suffix} text",
        f"CREATE TABLE temporary_{suffix} (id citext PRIMARY KEY)", f"ALTER TABLE {table} DROP COLUMN dropped_{suffix}",
        f"CREATE VIEW view_{suffix} AS SELECT min(added_{suffix}), max(added_{suffix}) FROM {table}",
        f"DROP TABLE temporary_{suffix}", f"CREATE ROLE role_{suffix}", f"GRANT SELECT ON view_{suffix} TO role_{suffix}")


def check_views(cluster: UpgradeCluster, node_id: int, step_index: int, label: str) -> None:
    for name in (f"view_{index}_{creator_id}" for index in range(step_index + 1) for creator_id in (1, 2, 3)):
        if (rows := cluster.describe_query(node_id, f"SELECT * FROM {name}")) != "[('7', '7')]":
            record_failure(f"{label} view={name} {rows=}")


def check_restore(original: UpgradeCluster, step_index: int, name: str, release: str) -> None:
    with ExitStack() as exit_stack:
        restored = UpgradeCluster(exit_stack)
        restored.sources, restored.row_sources, restored.launcher = original.sources, original.row_sources, LAUNCHERS[release]
        status, output = run_command("restore", "--from", original.directory / "backups", "--to", restored.object_directory,
                                     "--backup", name, launcher=restored.launcher)
        require(status == 0, f"restore failed: {output}")
        restored.start_nodes(1)
        cut = parse_timestamp(re.findall(r"snapshot timestamp (\S+Z)", output)[0])
        wait_until(lambda: restored.query_at(1, cut), "the restored cluster answers", 90)
        if mismatch := restored.find_mismatch(restored.query_at(1, cut)):
            record_failure(f"backup={name} {mismatch}")
        with restored.open_connection(1) as connection:
            restored.compare_rows(connection, f"backup={name} {release=}")
            check_views(restored, 1, step_index, f"backup={name} {release=}")
            if release == "new":
                next_sequences, timestamp = parse_next_sequences(output), get_micros()
                for source in [*original.sources.values(), *original.row_sources]:
                    if source.name != "finished":
                        restored.open_ingest(source.name).send(b"".join(source.log[next_sequences[source.name] - 1:]) + encode_heartbeat(timestamp))
                wait_until(lambda: restored.query_at(1, timestamp), "the restored cluster catches up")
                restored.require_exact_result(1)
                restored.compare_rows(connection, f"continued backup={name}")


def main() -> tuple[bool, str]:
    random.seed(OPTIONS.seed)
    with ExitStack() as exit_stack:
        cluster = UpgradeCluster(exit_stack)
        cluster.launcher, releases, backups = LAUNCHERS["old"], dict.fromkeys((1, 2, 3), "old"), []
        if OPTIONS.s3:
            cluster.enable_s3()
        for source in cluster.start_cluster(source_count=3):
            source.insert_rows(20000)
            source.start_stream(20, 0.03)
        finished = cluster.create_source("finished")
        finished.insert_rows(5000)
        cluster.execute_sql(1, "ALTER SOURCE finished FINISH")
        for table, key_type in KEY_TYPES.items():
            cluster.execute_sql(1, f"CREATE TABLE {table} (id {key_type} PRIMARY KEY, amount bigint, note text)",
                                f"CREATE VIEW {table}_view AS SELECT _source AS source_name, * FROM {table}")
        for index in range(2):
            RowSource(cluster, f"rows_{index}")
        cluster.execute_sql(1, "CREATE SOURCE without_sender WITH (staged = true)")
        wait_until(lambda: cluster.query_at(1, get_micros()), "all sources have a watermark")
        checker = HistoryChecker(cluster, (1, 2, 3), 0.2)
        for index, step in enumerate(OPTIONS.steps.split(",")):
            node_id, release = int(step[0]), step[2:]
            with cluster.open_connection(node_id % 3 + 1) as held:
                held.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT count(*) FROM item")
                cluster.kill_nodes(node_id, signal_number=signal.SIGKILL if OPTIONS.kill else signal.SIGTERM)
                cluster.launcher, releases[node_id] = LAUNCHERS[release], release
                cluster.start_nodes(node_id)
                cluster.wait_until_ready(1, 2, 3)
                is_upgraded = "old" not in releases.values()
                time.sleep(2)
                cluster.compare_rows(held, f"{step=} held snapshot")
            log_event(f"{releases=} {cluster.describe_sources(1)}")
            for source in cluster.row_sources:
                source.varies_keys = is_upgraded
            for gateway_id in releases:
                run_ddl(cluster, gateway_id, f"{index}_{gateway_id}")
            status, output = run_command("backup", "--server", get_http_address(cluster, random.choice((1, 2, 3))), "--to",
                                         cluster.directory / "backups", "--cut-timeout", 60, launcher=LAUNCHERS[random.choice(list(releases.values()))])
            if status == 0:
                backups.append((index, re.findall(r"Backup (\S+) has", output)[0], "new" if is_upgraded or index % 2 else "old"))
            else:
                record_failure(f"{step=} {output}")
            for gateway_id in releases:
                check_views(cluster, gateway_id, index, f"{step=} {gateway_id=}")
                with cluster.open_connection(gateway_id) as connection:
                    cluster.compare_rows(connection, f"{step=} {gateway_id=}")
        summary = checker.require_valid_history()
        for source in cluster.row_sources:
            source.is_running = False
            source.thread.join()
        for source in cluster.sources.values():
            source.stop_stream()
        for source in [*cluster.sources.values(), *cluster.row_sources]:
            wait_until(lambda: source.ingest.saved_sequence == len(source.log), f"source={source.name} saves its log", 20)
        if (rows := cluster.execute_sql(1, "SELECT name, anomaly_count, error FROM system.sources WHERE anomaly_count > 0 OR error <> ''").rows):
            record_failure(f"system.sources has {rows=}")
        cluster.print_diagnostics()
        cluster.stop_processes()
        for backup in reversed(backups):
            check_restore(cluster, *backup)
        return not failures, f"failure_count={len(failures)} {failures[:1]} restore_count={len(backups)} {summary}"


run_main("rolling_upgrade_history", main)
