#!/usr/bin/env python3
"""A source reloads 20 small tables 250,000 times while another is silent. It must stay readable, also after a restart (P1, P70, P74).

Each load begins and ends in one transaction, or with --separate in two. --control truncates the tables instead.
"""

import sys
import time

from stress_support import IS_CONTROL
from cluster import encode_heartbeat, encode_transaction, get_micros, run_main
from fault_cluster import create_fault_cluster, log_event, poll_until, start_thread

TABLE_COUNT, TRANSACTION_COUNT = 20, 250_000


def main() -> tuple[bool, str]:
    with create_fault_cluster() as cluster:
        cluster.memory = "1g"
        active, silent = cluster.start_cluster(source_count=2)
        cluster.execute_sql(1, ";".join(f"CREATE TABLE t{index} (id bigint PRIMARY KEY)" for index in range(TABLE_COUNT)))
        active.insert_rows(10, 10)
        silent.insert_rows(10, 10)
        operations = ("truncate",) if IS_CONTROL else ("load_begin", "load_end")
        changes = [{"op": operation, "table": f"t{index}"} for index in range(TABLE_COUNT) for operation in operations]

        def select_changes(sequence: int) -> list[dict]:
            return changes[sequence % 2::2] if "--separate" in sys.argv else changes

        def send_reloads() -> None:
            for sequence in range(2, TRANSACTION_COUNT + 2):
                active.ingest.send(encode_transaction(sequence, active.advance_clock(), select_changes(sequence)))
            active.ingest.send(encode_heartbeat(active.clock))

        def describe_nodes() -> str:
            stopped_node_ids = [node_id for node_id, process in cluster.processes.items() if process.poll() is not None]
            return f"{stopped_node_ids=} heap_error_count={count_heap_errors()} {cluster.describe_sources(1)}"

        def count_heap_errors() -> int:
            return sum(path.read_text().count("OutOfMemoryError") for path in cluster.directory.glob("node-*.log"))

        sender = start_thread(send_reloads)
        poll_until(lambda: active.ingest.saved_sequence > TRANSACTION_COUNT, 90)
        time.sleep(25)
        log_event(f"saved_sequence={active.ingest.saved_sequence} {describe_nodes()}")
        cluster.kill_nodes(1, 2, 3)
        cluster.start_nodes(1, 2, 3)
        timestamp = get_micros()
        silent.start_stream(0)
        start_thread(lambda: (sender.join(), active.start_stream(0)))
        has_recovered = poll_until(lambda: cluster.is_ready(1, 2, 3) and cluster.query_at(1, timestamp).rows, 75)
        return has_recovered and not count_heap_errors(), f"{has_recovered=} {describe_nodes()}"


run_main("frequent_reloads_exhaust_heap", main)
