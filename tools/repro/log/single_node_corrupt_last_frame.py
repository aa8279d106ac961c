#!/usr/bin/env python3
"""A6: a node with the only copy of a log must not start without a transaction that it saved just before a crash.

One byte of that transaction's frame is corrupt. --control leaves the log intact.
"""

import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))

from cluster import encode_transaction, get_micros, require, run_main
from fault_cluster import create_fault_cluster, create_insert, flip_byte, poll_until

LAST_SEQUENCE = 20


def main() -> tuple[bool, str]:
    with create_fault_cluster() as cluster:
        cluster.memory, cluster.extra_config = "1g", ["checkpoint_interval_seconds = 600"]
        cluster.start_nodes(1)
        cluster.wait_until_ready(1)
        cluster.execute_sql(1, "CREATE TABLE note (id bigint PRIMARY KEY, content text)", "CREATE SOURCE shard_1")
        ingest = cluster.open_ingest("shard_1")
        deadline = time.monotonic() + 60
        for sequence in range(1, LAST_SEQUENCE + 1):
            time.sleep(0.2)
            ingest.send(encode_transaction(sequence, get_micros(), [create_insert("note", id=sequence, content=f"kxqz-{sequence}")]))
            while ingest.saved_sequence < sequence:
                require(time.monotonic() < deadline, f"sequence={sequence} was not saved")
                time.sleep(0.001)
        cluster.kill_nodes(1)
        ingest.kill()
        segment, = (cluster.directory / "node-1" / "log").glob("*.wal")
        if "--control" not in sys.argv:
            flip_byte(segment, segment.read_bytes().index(f"kxqz-{LAST_SEQUENCE}".encode()))
        cluster.start_nodes(1)
        poll_until(lambda: cluster.processes[1].poll() is not None or cluster.is_ready(1), 40)
        if cluster.processes[1].poll() is not None:
            return "the only copy of the log is corrupt" in (cluster.directory / "node-1.log").read_text(), "the node refused to start"
        has_passed = poll_until(lambda: cluster.get_source_column(1, "shard_1", "saved_sequence") == str(LAST_SEQUENCE), 5)
        return has_passed, f"expected a refusal or saved_sequence={LAST_SEQUENCE}, got {cluster.describe_sources(1)}"


run_main("single_node_corrupt_last_frame", main)
