#!/usr/bin/env python3
"""A named snapshot that was pending in a restored backup becomes `ready` with the views that replaced those of its timestamp.

A late source keeps the snapshot pending, while a view is replaced and a backup is made. The original cluster then gives the snapshot
the former view, and the restored one the later view. A `failed` snapshot passes. --control replaces the view after the backup.
With --earlier-backup, the original cluster runs release 0.5.0, which gives the snapshot the later view itself.
"""

import sys
import time

from procedures import IS_CONTROL, erase_cluster, get_earlier_launcher, run_backup, run_restore

from cluster import LAUNCHER, get_micros, require, run_main, wait_until
from fault_cluster import CREATE_ITEM, FaultCluster, create_fault_cluster
from pgwire import Row, format_timestamp

REPLACE_VIEW = "CREATE OR REPLACE VIEW open_item AS SELECT count(*) FROM item WHERE id < 50"
EXPECTED_ROWS = [("10",)]


def get_snapshot_state(cluster: FaultCluster) -> str | None:
    return cluster.execute_sql(1, "SELECT state FROM system.snapshots").rows[0][0]


def read_snapshot(cluster: FaultCluster) -> list[Row] | None:
    """Return None if the snapshot has failed."""
    wait_until(lambda: get_snapshot_state(cluster) != "pending", "the snapshot is complete")
    if get_snapshot_state(cluster) == "failed":
        return None
    return cluster.execute_sql(1, "SET snapshot_name = 'settlement'", "TABLE open_item").rows


def main() -> tuple[bool, str]:
    with create_fault_cluster() as cluster:
        cluster.memory, cluster.extra_config = "1g", ["checkpoint_interval_seconds = 1"]
        if "--earlier-backup" in sys.argv:
            cluster.launcher = get_earlier_launcher("LIVEMIRROR_0_5_0")
        cluster.start_nodes(1)
        cluster.wait_for_sql(1)
        cluster.execute_sql(1, CREATE_ITEM, "CREATE VIEW open_item AS SELECT count(*) FROM item WHERE id < 10")
        source = cluster.create_source("shard_1")
        source.insert_rows(100, 100)
        cluster.execute_sql(1, f"CREATE SNAPSHOT settlement AT '{format_timestamp(get_micros() + 2_000_000)}'")
        time.sleep(3)
        if not IS_CONTROL:
            cluster.execute_sql(1, REPLACE_VIEW)
        require(run_backup(cluster)[0] == 0 and get_snapshot_state(cluster) == "pending", "no backup has the pending snapshot")
        if IS_CONTROL:
            cluster.execute_sql(1, REPLACE_VIEW)
        source.start_stream(0)
        original_rows = read_snapshot(cluster)
        require(original_rows == EXPECTED_ROWS or "--earlier-backup" in sys.argv, f"the original cluster answers {original_rows=}")
        source.stop_stream()
        source.ingest.kill()

        erase_cluster(cluster)
        cluster.launcher = LAUNCHER
        require(run_restore(cluster)[0] == 0, "the restore failed")
        cluster.start_nodes(1)
        cluster.wait_until_ready(1)
        source.restart_sender(1)
        source.start_stream(0)
        restored_rows = read_snapshot(cluster)
        return restored_rows in (None, EXPECTED_ROWS), f"the snapshot's view answers {restored_rows=} and {original_rows=}"


run_main("restored_pending_snapshot_has_later_view", main)
