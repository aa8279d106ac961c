#!/usr/bin/env python3
"""A leader whose object store is unmounted writes checkpoints into the mount point, and all members truncate their logs.

Each node reaches the store through its own symbolic link, which stands for its mount. The leader once starts before its mount,
and refuses, but leaves `.uploads` in the mount point. Later its mount is absent for 10 s, and the operator restarts the cluster
with it. That must act like an outage of the store. --control leaves out the refused start.
"""

import signal
import time
from pathlib import Path

from procedures import IS_CONTROL

from cluster import require, run_main, wait_until
from fault_cluster import FaultCluster, create_fault_cluster, log_event, poll_until


def set_mount(cluster: FaultCluster, node_id: int, target: Path) -> None:
    link = cluster.directory / "next-link"
    link.symlink_to(target)
    link.replace(cluster.directory / f"mount-{node_id}")


def start_nodes(cluster: FaultCluster, *node_ids: int) -> None:
    for node_id in node_ids:
        cluster.object_directory = cluster.directory / f"mount-{node_id}"
        cluster.start_nodes(node_id)


def main() -> tuple[bool, str]:
    with create_fault_cluster() as cluster:
        cluster.memory, cluster.extra_config = "1g", ["checkpoint_interval_seconds = 2"]
        store, mount_point = cluster.object_directory, cluster.directory / "mount-point"
        store.mkdir()
        mount_point.mkdir()
        for node_id in 1, 2, 3:
            set_mount(cluster, node_id, store)
        start_nodes(cluster, 1, 2, 3)
        cluster.wait_until_ready(1, 2, 3)
        if not IS_CONTROL:
            cluster.kill_nodes(1)
            set_mount(cluster, 1, mount_point)
            start_nodes(cluster, 1)
            require(cluster.processes[1].wait(60) != 0, "node 1 did not refuse an empty object_store")
            set_mount(cluster, 1, store)
            start_nodes(cluster, 1)
            cluster.wait_until_ready(1)
        cluster.execute_sql(1, "CREATE TABLE item (id bigint PRIMARY KEY, amount bigint NOT NULL, sequence bigint NOT NULL)")
        source = cluster.create_source("shard_1")
        source.insert_rows(1000, 100)
        wait_until(lambda: cluster.list_objects("checkpoint")
                   and cluster.get_source_column(1, "shard_1", "leader_node_id") == "1", "node 1 has written a checkpoint")
        set_mount(cluster, 1, mount_point)
        for _ in range(10):
            source.insert_rows(100, 100)
            time.sleep(1)
        log_event(f"the mount point has {sorted(path.name for path in mount_point.glob('sources/*/*'))}")
        log_event(f"before the restart: {cluster.describe_sources(2)}")
        source.ingest.kill()
        cluster.kill_nodes(1, 2, 3, signal_number=signal.SIGTERM)
        set_mount(cluster, 1, store)
        start_nodes(cluster, 1, 2, 3)
        cluster.wait_for_sql(1, 2, 3)
        has_answer = poll_until(lambda: cluster.query_at(1, source.timestamps[-1]), 20)
        if has_answer:
            cluster.require_exact_result(1, 2, 3)
        return has_answer, f"expected 2000 rows, got {cluster.describe_query(1)}; {cluster.describe_sources(1)}"


run_main("checkpoints_go_to_an_empty_mount_point", main)
