#!/usr/bin/env python3
"""Upgrades a 0.6.0 cluster with every kind of source and relation node by node under load, and compares
every row on every node after each step. It then restores a backup of each release, and continues all sources into it.

--secure adds a security_directory, and --s3 an S3 store. --control runs the release under test from the start.
"""

import argparse
import signal
from contextlib import ExitStack

from all_source_kinds import WORKER_ID, FeatureCluster, Workload
from procedures import get_earlier_launcher
from secure_cluster import create_security_directory

import cluster as cluster_module
from cluster import LAUNCHER, require, run_main
from fault_cluster import log_event

parser = argparse.ArgumentParser(description=__doc__)
parser.add_argument("--secure", action="store_true")
parser.add_argument("--s3", action="store_true")
parser.add_argument("--control", action="store_true")
OPTIONS = parser.parse_args()


def main() -> tuple[bool, str]:
    first_launcher = LAUNCHER if OPTIONS.control else get_earlier_launcher("LIVEMIRROR_0_6_0")
    with ExitStack() as exit_stack:
        cluster = FeatureCluster(exit_stack, create_security_directory(exit_stack, first_launcher) if OPTIONS.secure else None)
        if OPTIONS.s3:
            cluster.enable_s3(WORKER_ID)
        cluster.launcher = cluster_module.LAUNCHER = first_launcher
        workload = Workload(cluster, exit_stack)
        workload.start_workload()
        workload.create_snapshot("before_upgrade")
        workload.check_cluster()
        backups = [workload.create_backup(first_launcher)]
        cluster.launcher = cluster_module.LAUNCHER = LAUNCHER
        for node_id in (1, WORKER_ID, 2, 3):
            if node_id != WORKER_ID:
                status, output = cluster.run_http_command(1, "admin", "prepare-restart", node_id)
                require(status == 0, f"prepare-restart of {node_id=} failed: {output}")
            cluster.kill_nodes(node_id, signal_number=signal.SIGTERM)
            cluster.start_nodes(node_id)
            cluster.wait_until_ready(*cluster.processes)
            log_event(f"upgraded {node_id=}")
            workload.check_cluster()
        workload.create_snapshot("after_upgrade")
        backups.append(workload.create_backup())
        workload.check_cluster()
        workload.load_stack.close()
        cluster.sources["shard_1"].stop_stream()
        cluster.stop_processes()
        for backup in reversed(backups):
            workload.check_restore(backup)
        return True, f"restore_count={len(backups)} {dict(workload.counts)}"


run_main("upgrade_with_all_source_kinds", main)
