#!/usr/bin/env python3
"""After a restart, a named snapshot stays `pending` behind a stalled transaction that began after its timestamp.

The restarted leader becomes the uploader by an entry inside the open transaction, which replay reaches only at the commit.
--control has no restart.
"""

import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))
from cluster import encode_heartbeat, run_main, wait_until
from fault_cluster import FaultCluster, create_fault_cluster, poll_until
from pgwire import format_timestamp

READY_TIMEOUT = 20


def is_snapshot_ready(cluster: FaultCluster) -> bool:
    return cluster.execute_sql(1, "SELECT state FROM system.snapshots").rows == [("ready",)]


def main() -> tuple[bool, str]:
    with create_fault_cluster() as cluster:
        cluster.memory, cluster.extra_config = "1g", ["checkpoint_interval_seconds = 600"]
        source, = cluster.start_cluster(1)
        source.insert_rows(1000, 1000)
        time.sleep(4)
        source.insert_rows(1000, 1000)
        timestamp = source.advance_clock()
        source.ingest.send(encode_heartbeat(timestamp))
        transaction = source.generate_transaction(range(2000, 102000))
        commit_offset = transaction.index(b'{"op":"commit"}')
        source.ingest.send(transaction[:commit_offset])
        time.sleep(2)
        if "--control" not in sys.argv:
            cluster.kill_nodes(1)
            cluster.start_nodes(1)
            cluster.wait_for_sql(1)
        cluster.execute_sql(1, f"CREATE SNAPSHOT settlement AT '{format_timestamp(timestamp)}'")
        if poll_until(lambda: is_snapshot_ready(cluster), READY_TIMEOUT):
            return True, "the snapshot became ready inside the transaction"
        source.ingest.send(transaction[commit_offset:])
        wait_until(lambda: is_snapshot_ready(cluster), "the snapshot is ready after the commit")
        return False, "the snapshot stayed pending until the commit"


run_main("snapshot_waits_for_open_transaction", main)
