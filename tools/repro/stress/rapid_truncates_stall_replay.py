#!/usr/bin/env python3
"""A backlog of 200,000 transactions that each truncate a table must be replayed, also after a restart.

Another source is silent. With --with-rows, each transaction also inserts a row. --control truncates nothing.
"""

import sys

from stress_support import IS_CONTROL, save_node_logs
from cluster import run_main
from fault_cluster import create_fault_cluster, log_event, poll_until, start_thread

TRANSACTION_COUNT, TIMEOUT = 200_000, 30


def main() -> tuple[bool, str]:
    with create_fault_cluster() as cluster:
        save_node_logs(cluster)
        cluster.memory = "1g"
        active, silent = cluster.start_cluster(source_count=2)
        active.insert_rows(10)
        silent.insert_rows(10)
        transactions = []
        for index in range(TRANSACTION_COUNT):
            active.truncates_next = not IS_CONTROL
            has_row = "--with-rows" in sys.argv or index == TRANSACTION_COUNT - 1
            transactions.append(active.generate_transaction([0] if has_row else []))
        start_thread(active.ingest.send, b"".join(transactions))

        def is_replayed() -> bool:
            result = cluster.execute_sql(1, f"SET snapshot_sources = '{active.name}'", "SELECT max(sequence) FROM item")
            return result.rows == [(str(len(active.log)),)]

        log_event("sending the backlog")
        if not poll_until(is_replayed, TIMEOUT):
            return False, f"expected the backlog to be replayed within {TIMEOUT} s, got saved_sequence={active.ingest.saved_sequence}"
        log_event("the backlog is replayed")
        cluster.kill_nodes(1, 2, 3)
        cluster.start_nodes(1, 2, 3)
        is_ready = poll_until(lambda: cluster.is_ready(1, 2, 3) and is_replayed(), 2 * TIMEOUT)
        return is_ready, f"expected the backlog to be replayed after a restart, got {is_ready=}"


run_main("rapid_truncates_stall_replay", main)
