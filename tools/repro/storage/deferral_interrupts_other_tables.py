#!/usr/bin/env python3
"""A corrupt block of one table must not fail the queries and held snapshots of its source's other tables.

Replay finds the damage while it applies a partial update. --control damages nothing.
"""

import argparse
import random
import sys
import time
from collections import Counter
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))
from cluster import encode_heartbeat, encode_transaction, get_micros, run_main, shorten_text, wait_until
from fault_cluster import create_fault_cluster, create_insert, log_event
from pgwire import SqlError

ROW_COUNT = 200_000
QUERY = "SELECT value FROM counter"


def main() -> tuple[bool, str]:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--nodes", type=int, default=3)
    parser.add_argument("--control", action="store_true")
    options = parser.parse_args()
    node_ids = range(1, options.nodes + 1)
    with create_fault_cluster() as cluster:
        cluster.memory, cluster.extra_config = "1g", ["checkpoint_interval_seconds = 2"]
        cluster.start_nodes(*node_ids)
        cluster.wait_until_ready(*node_ids)
        cluster.execute_sql(1, "CREATE TABLE event (id bigint PRIMARY KEY, state int, body text)",
                            "CREATE TABLE counter (id int PRIMARY KEY, value bigint)", "CREATE SOURCE shard")
        ingest, sequence = cluster.open_ingest("shard"), 0

        def send_transaction(*changes: dict) -> None:
            nonlocal sequence
            sequence, timestamp = sequence + 1, get_micros()
            update = {"op": "update", "table": "counter", "row": {"id": 1, "value": sequence}}
            ingest.send(encode_transaction(sequence, timestamp, [*changes, update]) + encode_heartbeat(timestamp))
            time.sleep(0.05)

        send_transaction(*(create_insert("event", id=index, body=random.randbytes(30).hex()) for index in range(ROW_COUNT)))
        for _ in range(160):
            send_transaction()
        cluster.kill_nodes(*node_ids)
        path = max(cluster.list_objects("flush", "rewrite"), key=lambda path: path.stat().st_size)
        if not options.control:
            with path.open("r+b") as file:
                file.seek(path.stat().st_size // 2)
                file.write(bytes(100))
        cluster.start_nodes(*node_ids)
        cluster.wait_for_sql(*node_ids)
        wait_until(lambda: cluster.execute_sql(1, QUERY), "table counter is readable")
        held = cluster.exit_stack.enter_context(cluster.open_connection(node_ids[-1]))
        held.execute("SET aggregate_cache = off; BEGIN ISOLATION LEVEL REPEATABLE READ")
        expected_rows = held.execute(QUERY).rows
        for _ in range(400):
            send_transaction()
        send_transaction(*({"op": "update", "table": "event", "row": {"id": index, "state": 1}} for index in range(0, ROW_COUNT, 20)))
        errors: Counter[str] = Counter()
        deadline = time.monotonic() + 25
        while time.monotonic() < deadline:
            send_transaction()
            try:
                cluster.execute_sql(1, QUERY)
            except SqlError as error:
                errors[shorten_text(error, 200)] += 1
        log_event(cluster.describe_sources(1))
        log_event(f"restore_counts={[path.read_text().count('Cannot replay') for path in sorted(cluster.directory.glob('node-*.log'))]}")
        try:
            rows = held.execute(QUERY).rows
        except SqlError as error:
            return False, f"the held snapshot of the undamaged table failed: {error}; other errors={dict(errors)}"
        return rows == expected_rows and not errors, f"{rows=} {expected_rows=} errors={dict(errors)}"


run_main("deferral_interrupts_other_tables", main)
