#!/usr/bin/env python3
"""H50: a running sender must not write into another cluster that has taken its cluster's address.

In the second cluster, the id of the sender's source belongs to another source. --control restarts the first cluster instead.
"""

import shutil
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))

from cluster import encode_heartbeat, encode_transaction, get_micros, run_main, wait_until
from fault_cluster import create_fault_cluster, create_insert


def main() -> tuple[bool, str]:
    is_control = "--control" in sys.argv
    with create_fault_cluster() as cluster:
        cluster.memory = "1g"
        cluster.start_nodes(1)
        cluster.wait_until_ready(1)
        cluster.execute_sql(1, "CREATE TABLE note (id bigint PRIMARY KEY)", "CREATE SOURCE shard_1")
        ingest = cluster.open_ingest("shard_1")
        ingest.send(encode_heartbeat(get_micros()))
        wait_until(lambda: ingest.watermark > 0, "the heartbeat is saved")
        cluster.kill_nodes(1)
        if not is_control:
            cluster.wipe_nodes(1)
            shutil.rmtree(cluster.object_directory)
        cluster.start_nodes(1)
        cluster.wait_until_ready(1)
        if not is_control:
            cluster.execute_sql(1, "CREATE TABLE note (id bigint PRIMARY KEY)", "CREATE SOURCE billing")
        timestamp = get_micros()
        ingest.send(encode_transaction(1, timestamp, [create_insert("note", id=1)]) + encode_heartbeat(timestamp))
        status = ingest.finish()
        has_passed = status == 0 if is_control else ingest.saved_sequence == 0 and "another cluster" in ingest.get_stderr()
        return has_passed, f"ingest exited with status={status} {ingest.get_stderr()}; sources: {cluster.describe_sources(1)}"


run_main("sender_writes_into_another_cluster", main)
