#!/usr/bin/env python3
"""A node dies after it has joined a restored cluster. The others must name a remedy, which must restore all rows."""

from procedures import erase_cluster, run_backup, run_restore

from cluster import require, run_main, wait_until
from fault_cluster import create_fault_cluster


def main() -> tuple[bool, str]:
    with create_fault_cluster() as cluster:
        cluster.memory, cluster.extra_config = "1g", ["checkpoint_interval_seconds = 2"]
        source, = cluster.start_cluster(node_count=1)
        source.insert_rows(1000, 1000)
        source.ingest.kill()
        require(run_backup(cluster)[0] == 0, "the backup failed")
        erase_cluster(cluster)
        require(run_restore(cluster)[0] == 0, "the restore failed")
        cluster.start_nodes(1)
        wait_until((cluster.object_directory / "probes/mount-1").exists, "node 1 has registered")
        cluster.kill_nodes(1)
        cluster.start_nodes(2, 3)
        wait_until(lambda: "admin recover" in (cluster.directory / "node-2.log").read_text(), "node 2 logs the remedy")
        require(cluster.run_admin(2, "recover"), "admin recover failed")
        cluster.require_exact_result(2, 3)
        return True, "admin recover started the restored sources"


run_main("restore_with_a_dead_node", main)
