#!/usr/bin/env python3
"""`admin drain` of a dead gateway-only node exits 0, but the node stays in the catalog and its snapshot stays pinned.

Node 4 has an open REPEATABLE READ transaction and then goes silent. SIGSTOP stands for a power loss, after which no connection is
refused either. A gateway-only node is always draining, so the catalog cannot record the operator's drain. --control uses an
ordinary node 4. It takes about three minutes.
"""

import signal
import time

from procedures import IS_CONTROL

from cluster import require, run_main, wait_until
from fault_cluster import create_fault_cluster, poll_until

PIN_QUERY = "SELECT count(*) FROM system.pins"
NODE_QUERY = "SELECT node_id FROM system.nodes ORDER BY 1"


def main() -> tuple[bool, str]:
    with create_fault_cluster() as cluster:
        cluster.memory = "1g"
        source, = cluster.start_cluster()
        source.insert_rows(5000)
        source.start_stream(20, 0.05)
        cluster.extra_config = [] if IS_CONTROL else ["gateway_only = true"]
        cluster.start_nodes(4)
        cluster.wait_until_ready(4)
        cluster.require_exact_result(4)
        with cluster.open_connection(4) as connection:
            connection.execute("BEGIN ISOLATION LEVEL REPEATABLE READ")
            connection.execute("SELECT count(*) FROM item")
            wait_until(lambda: cluster.execute_sql(1, PIN_QUERY).rows != [("0",)], "node 1 lists the pin")
            time.sleep(3)  # A new lease is not yet known to every node.
            cluster.processes[4].send_signal(signal.SIGSTOP)
            require(cluster.run_admin(1, "drain", "4"), "drain of node_id=4 failed")
            has_passed = poll_until(lambda: len(cluster.execute_sql(1, NODE_QUERY).rows) == 3
                                    and cluster.execute_sql(1, PIN_QUERY).rows == [("0",)], 170)
            return has_passed, (f"expected 3 nodes and no pin after the drain, got node_ids={cluster.describe_query(1, NODE_QUERY)} "
                                f"pins={cluster.describe_query(1, 'TABLE system.pins')}")


run_main("drain_keeps_snapshot_of_dead_gateway", main)
