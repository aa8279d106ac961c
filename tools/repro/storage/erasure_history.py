#!/usr/bin/env python3
"""Deletes rows with random values, runs VACUUM FULL under faults, and searches the nodes' files and the objects for those values."""

import argparse
import random
import re
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))
from cluster import Record, encode_heartbeat, encode_transaction, get_micros, require, run_main, wait_until
from fault_cluster import FaultCluster, create_fault_cluster, create_insert, log_event, start_thread
from pgwire import SqlError

# A symbol table keeps a frequent fragment of a text, whereas random bytes are stored as they are.
FRAGMENT = "QZXJK"


class SecretSource:
    def __init__(self, cluster: FaultCluster) -> None:
        cluster.execute_sql(1, "CREATE TABLE secret (id uuid PRIMARY KEY, token bytea, note text)", "CREATE TABLE other (id int PRIMARY KEY)",
                            "CREATE TABLE saved AS TABLE secret WITH NO DATA", "CREATE SOURCE private", "CREATE SOURCE staged WITH (staged = true)", "CREATE SOURCE ended", "ALTER SOURCE ended FINISH")
        self.cluster, self.ingest, self.sequence = cluster, cluster.open_ingest("private"), 0
        self.queue: list[list[Record]] = []
        start_thread(self.send_log)

    def send_log(self) -> None:
        while not self.cluster.is_stopped:
            if self.sequence < len(self.queue):
                self.sequence += 1
                self.ingest.send(encode_transaction(self.sequence, get_micros(), self.queue[self.sequence - 1]))
            self.ingest.send(encode_heartbeat(get_micros()))
            time.sleep(0.02)

    def commit_changes(self, changes: list[Record]) -> None:
        self.queue.append(changes)
        wait_until(lambda: self.ingest.saved_sequence >= len(self.queue), "the transaction is saved")


def find_files(cluster: FaultCluster, values: list[bytes]) -> list[str]:
    paths = []
    for path in cluster.directory.rglob("*"):
        name = str(path.relative_to(cluster.directory))
        try:
            # The S3 server's own volumes keep deleted objects.
            if path.is_file() and re.match("node|objects", name) and any(map(path.read_bytes().__contains__, values)):
                paths.append(name)
        except FileNotFoundError:
            pass
    return paths


def run_vacuum(cluster: FaultCluster, timeout: int = 120) -> str:
    with cluster.open_connection(1, timeout + 10) as connection:
        connection.execute(f"SET statement_timeout = '{timeout}s'")
        try:
            connection.execute("VACUUM FULL secret, saved")
            return "erased"
        except SqlError as error:
            return f"{error.sqlstate} {error.message}"


def check_round(cluster: FaultCluster, source: SecretSource, generator: random.Random, fault: str, row_count: int) -> None:
    rows = [{"id": generator.randbytes(16).hex(), "token": "\\x" + generator.randbytes(24).hex(),
             "note": f"customer note {generator.random()} {FRAGMENT if index % 8 == 0 else 'plain'}"} for index in range(row_count)]
    removed_rows = rows[::8]
    values = [FRAGMENT.encode(), *(bytes.fromhex(text) for row in removed_rows[:8:2] for text in (row["id"], row["token"][2:])),
              bytes.fromhex(removed_rows[1]["token"][2:])]
    source.commit_changes([*(create_insert("secret", **row) for row in rows), create_insert("other", id=len(source.queue))])
    wait_until(lambda: any("object" in name for name in find_files(cluster, values[1:])), "an object has the values")
    cluster.execute_sql(2, "INSERT INTO saved TABLE secret")
    cluster.execute_sql(3, "DELETE FROM saved WHERE note NOT LIKE '%plain'")
    if fault == "snapshot":
        cluster.execute_sql(2, "CREATE SNAPSHOT kept")
    with cluster.open_connection(2) as reader, ThreadPoolExecutor(1) as executor:
        if fault == "transaction":
            reader.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT count(*) FROM secret")
        source.commit_changes([{"op": "truncate", "table": "secret"}] if fault == "truncate" else
                              [{"op": "update", "table": "secret", "key": {"id": row["id"]}, "row": {"token": None, "note": None}} if index % 2
                               else {"op": "delete", "table": "secret", "key": {"id": row["id"]}} for index, row in enumerate(removed_rows)])
        if fault == "stopped_node":
            cluster.kill_nodes(3)
            (cluster.directory / "node-3/storage-spill/1-1-0-1.1.0.copy").write_bytes(values[1])
        if fault in ("snapshot", "transaction", "stopped_node"):
            outcome = run_vacuum(cluster, 120 if fault == "snapshot" else 20)
            pattern = {"snapshot": '55006 .*"kept"', "transaction": "57014 .*older", "stopped_node": "57014 .*node 3 does not answer"}[fault]
            require(re.match(pattern, outcome) and find_files(cluster, values), f"{fault=} {outcome=}")
            reader.execute("COMMIT; DROP SNAPSHOT IF EXISTS kept")
        vacuum = executor.submit(run_vacuum, cluster)
        if fault == "kills":
            for node_id in (2, 3):
                time.sleep(generator.uniform(0, 2))
                cluster.kill_nodes(node_id)
                cluster.start_nodes(node_id)
                cluster.wait_until_ready(node_id)
        elif fault == "stopped_node":
            cluster.start_nodes(3)
        require(vacuum.result() == "erased", f"{fault=} {vacuum.result()}")
    paths = find_files(cluster, values)
    require(not paths, f"{fault=}: deleted values remain in {paths}")
    kept_count = cluster.execute_sql(1, f"SELECT count(note) FROM secret WHERE id IN ('{rows[1]['id']}', '{rows[-1]['id']}', '{rows[0]['id']}')").rows[0][0]
    require(kept_count == ("0" if fault == "truncate" else "2"), f"{fault=} {kept_count=}")
    cluster.require_exact_result(1)
    log_event(f"{fault=} erased")


def main() -> tuple[bool, str]:
    faults = ("none", "kills", "stopped_node", "transaction", "snapshot", "truncate")
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--fault", action="append", choices=faults, help="default: all")
    parser.add_argument("--s3", action="store_true")
    arguments = parser.parse_args()
    generator = random.Random(arguments.seed)
    with create_fault_cluster(arguments.seed) as cluster:
        if arguments.s3:
            cluster.enable_s3()
        cluster.extra_config.append("checkpoint_interval_seconds = 2")
        (busy_source,) = cluster.start_cluster()
        busy_source.insert_rows(10000)
        busy_source.start_stream(20)
        source = SecretSource(cluster)
        for index, fault in enumerate(arguments.fault or faults):
            # Few rows go to a pack, and many to files and index runs.
            check_round(cluster, source, generator, fault, 80000 if index % 2 else 2000)
    return True, "no deleted value remains"


run_main("erasure_history", main)
