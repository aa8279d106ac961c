#!/usr/bin/env python3
"""If the last node of release 0.3.0 is drained instead of upgraded, the cluster stays at feature level 1 until a node restarts.

Nothing shows that, and the fixes that need level 2 stay off: a delete that spells a citext key differently leaves its row.
--control restarts a node after the drained one has left the catalog. It takes about four minutes.
"""

import signal

from procedures import IS_CONTROL, get_earlier_launcher

from cluster import LAUNCHER, encode_heartbeat, encode_transaction, get_micros, require, run_main, wait_until
from fault_cluster import FaultCluster, create_fault_cluster, create_insert


def restart_node(cluster: FaultCluster, node_id: int) -> None:
    cluster.kill_nodes(node_id, signal_number=signal.SIGTERM)
    cluster.start_nodes(node_id)
    cluster.wait_until_ready(node_id)


def main() -> tuple[bool, str]:
    with create_fault_cluster() as cluster:
        cluster.memory, cluster.launcher = "1g", get_earlier_launcher("LIVEMIRROR_0_3_0")
        source, = cluster.start_cluster()
        source.insert_rows(1000, 1000)
        cluster.launcher = LAUNCHER
        for node_id in (1, 2):
            restart_node(cluster, node_id)
        cluster.start_nodes(4)
        cluster.wait_until_ready(4)
        require(cluster.run_admin(1, "drain", "3"), "drain of node_id=3 failed")
        cluster.kill_nodes(3, signal_number=signal.SIGTERM)
        wait_until(lambda: len(cluster.execute_sql(1, "TABLE system.nodes").rows) == 3, "node 3 has left the catalog", 170)
        if IS_CONTROL:
            restart_node(cluster, 4)

        cluster.execute_sql(1, "CREATE TABLE account (name citext PRIMARY KEY)")
        timestamp = get_micros()
        changes = [create_insert("account", name="Alice"), {"op": "delete", "table": "account", "key": {"name": "ALICE"}}]
        source.ingest.send(encode_transaction(2, timestamp, changes) + encode_heartbeat(timestamp))
        rows = cluster.query_at(1, timestamp, "TABLE account").rows
        return not rows, f"expected no row after the delete, got {rows=}"


run_main("feature_level_stays_after_drain", main)
