#!/usr/bin/env python3
"""During an upgrade from 0.3.0, an upgraded node that does not serve a source must not stay its leader.

Only a serving leader writes checkpoints. The source's log-only member and its leader are upgraded, and the leader is rolled
back, each with SIGTERM. --control runs the release under test on all nodes.
"""

import signal
import time

from procedures import IS_CONTROL, get_earlier_launcher, run_backup

from cluster import LAUNCHER, run_main
from fault_cluster import create_fault_cluster, log_event


def main() -> tuple[bool, str]:
    old_launcher = LAUNCHER if IS_CONTROL else get_earlier_launcher("LIVEMIRROR_0_3_0")
    with create_fault_cluster() as cluster:
        def restart_node(node_id: int, launcher: str) -> None:
            cluster.kill_nodes(node_id, signal_number=signal.SIGTERM)
            cluster.launcher = launcher
            cluster.start_nodes(node_id)
            cluster.wait_until_ready(1, 2, 3)
            time.sleep(3)
            log_event(f"restarted {node_id=}: {cluster.describe_sources(node_id)}")

        def get_leader_id() -> int:
            return int(cluster.get_source_column(1, source.name, "leader_node_id"))

        cluster.memory, cluster.launcher = "1g", old_launcher
        source, = cluster.start_cluster()
        source.insert_rows(5000)
        source.start_stream(10)
        log_only_id, = {1, 2, 3} - set(cluster.get_node_ids(1, source.name, "serving_node_ids"))
        restart_node(log_only_id, LAUNCHER)
        leader_id = get_leader_id()
        restart_node(leader_id, LAUNCHER)
        time.sleep(25)
        restart_node(leader_id, old_launcher)
        status, output = run_backup(cluster, "--cut-timeout", 30)
        return status == 0, f"{log_only_id=} all_nodes_ready={cluster.is_ready(1, 2, 3)} sources={cluster.describe_sources(1)}; {output}"


run_main("mixed_releases_keep_a_log_only_leader", main)
