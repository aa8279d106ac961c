#!/usr/bin/env python3
"""P315: while a cluster has no source, a dead node never leaves the catalog, even after `admin drain`, so VACUUM FULL never ends.

The cluster's only source is dropped, and VACUUM FULL is to erase its rows. It takes three minutes. --control keeps another source.
"""

from procedures import IS_CONTROL

from cluster import require, run_main
from fault_cluster import create_fault_cluster, poll_until


def main() -> tuple[bool, str]:
    with create_fault_cluster() as cluster:
        cluster.memory = "1g"
        sources = cluster.start_cluster(node_count=4, source_count=2 if IS_CONTROL else 1)
        sources[0].insert_rows(1000, 1000)
        for source in sources[1:]:
            source.start_stream(0, 0.1)
        cluster.execute_sql(1, "DROP SOURCE shard_1")
        cluster.kill_nodes(4)
        require(cluster.run_admin(1, "drain", "4"), "admin drain failed")
        has_left = poll_until(lambda: not cluster.execute_sql(1, "SELECT 1 FROM system.nodes WHERE node_id = 4").rows, 150)
        outcome = cluster.describe_query(1, "VACUUM FULL")
        return has_left, f"drained node 4 {'has left' if has_left else 'is still in'} the catalog; VACUUM FULL: {outcome}"


run_main("cluster_without_sources_keeps_dead_node", main)
