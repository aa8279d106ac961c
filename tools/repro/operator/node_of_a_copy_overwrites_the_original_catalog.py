#!/usr/bin/env python3
"""A node of a copied cluster that starts with the original's object_store writes its own catalog into that store.

A staging cluster starts on a copy of the store, and drops source shard_2. Its node then starts once with the original's
object_store. It must refuse and change nothing. Instead the original's nodes adopt the staging catalog and stop, and
the original loses shard_2. --control starts the staging node with its own store.
"""

import shutil
import signal
import time

from procedures import IS_CONTROL, get_http_address, run_command

from cluster import require, run_main, wait_until
from fault_cluster import create_fault_cluster, log_event, poll_until


def main() -> tuple[bool, str]:
    with create_fault_cluster() as original, create_fault_cluster() as staging:
        original.memory = staging.memory = "1g"
        original.extra_config = ["checkpoint_interval_seconds = 2"]
        sources = original.start_cluster(3, 2)
        for source in sources:
            source.insert_rows(300, 100)
            source.start_stream(0)
        wait_until(lambda: len({path.parent for path in original.list_objects("checkpoint")}) == 2, "checkpoints exist")
        time.sleep(5)
        shutil.copytree(original.object_directory, staging.object_directory, ignore=shutil.ignore_patterns(".uploads"))
        staging.start_nodes(1)
        staging.wait_for_sql(1)
        status, output = run_command("admin", "recover", "--lost-nodes", "2,3", "--server", get_http_address(staging, 1))
        require(status == 0, f"the recovery of the copy failed: {output}")
        staging.execute_sql(1, "DROP SOURCE shard_2")
        staging.kill_nodes(1, signal_number=signal.SIGTERM)
        original.require_exact_result(1, 2, 3)
        if not IS_CONTROL:
            staging.object_directory = original.object_directory
        staging.start_nodes(1)
        poll_until(lambda: all(process.poll() is not None for process in original.processes.values()), 20)
        log_event(f"staging node: {(staging.directory / 'node-1.log').read_text().splitlines()[-3:]}")
        staging.kill_nodes(1)
        stopped_ids = [node_id for node_id, process in original.processes.items() if process.poll() is not None]
        original.start_nodes(*stopped_ids)
        original.wait_for_sql(1, 2, 3)
        names = [name for name, in original.execute_sql(1, "SELECT name FROM system.sources ORDER BY 1").rows]
        return not stopped_ids and names == ["shard_1", "shard_2"], (
            f"the original's nodes {stopped_ids} stopped; it has sources {names} and rows {original.describe_query(1)}")


run_main("node_of_a_copy_overwrites_the_original_catalog", main)
