#!/usr/bin/env python3
"""P54, P69: while one node's disk stalls, queries on the other nodes must be answered, also those that spill. Needs root."""

import sys
import time

from disk_fault_history import DiskImage, enter_mount_namespace
from cluster import run_main, shorten_text
from fault_cluster import create_fault_cluster, log_event
from pgwire import SqlError

SETTINGS = "SET statement_timeout = '20s'", "SET query_memory_limit = '16MB'"
SPILLING_QUERY = "SELECT count(*) FROM (SELECT amount, row_number() OVER (PARTITION BY amount ORDER BY repeat(id::text, 30)) n FROM item) q WHERE n = 1"


def main() -> tuple[bool, str]:
    with create_fault_cluster() as cluster:
        cluster.memory = "1g"
        disk = DiskImage(cluster.directory / "node-2")
        cluster.exit_stack.callback(lambda: (cluster.stop_processes(), disk.unmount_image()))
        for source in cluster.start_cluster(3, 3):
            source.insert_rows(100000)
            source.start_stream(5, 0.02)
        failures = []

        def run_query(label: str, sql: str) -> None:
            start_time = time.monotonic()
            try:
                outcome = cluster.execute_sql(1, *SETTINGS, sql).rows
            except SqlError as error:
                outcome = error
                failures.append(f"{label}: {shorten_text(error)}")
            log_event(f"{label} took {time.monotonic() - start_time:.1f} s: {outcome}")

        run_query("the spilling query before the stall", SPILLING_QUERY)
        is_stalled = "--control" not in sys.argv
        if is_stalled:
            disk.set_frozen(True)
        try:
            time.sleep(5)
            run_query("a count", "SELECT count(*) FROM item")
            for attempt in range(1, 9):
                run_query(f"spilling query {attempt}", SPILLING_QUERY)
                if failures:
                    break
            log_event(f"{cluster.describe_sources(1)} node 2 is_ready={cluster.is_ready(2)}")
        finally:
            if is_stalled:
                disk.set_frozen(False)
        return not failures, "; ".join(failures) or "node 1 answered all queries"


if __name__ == "__main__":
    enter_mount_namespace()
    run_main("stalled_disk_blocks_spilling_query", main)
