#!/usr/bin/env python3
"""A transaction that begins on the small side of a partition must keep its snapshot when its replica there fails (P72).

--leader isolates the source's leader instead of its other serving replica. --long keeps the partition for over two minutes.
--control omits the partition.
"""

import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))
from cluster import run_main
from fault_cluster import DIGEST_QUERY, create_fault_cluster
from pgwire import SqlError

NODE_IDS = {1, 2, 3, 4}


def main() -> tuple[bool, str]:
    with create_fault_cluster() as cluster:
        cluster.extra_config.append("checkpoint_interval_seconds = 2")
        cluster.enable_peer_proxies(len(NODE_IDS))
        source, = cluster.start_cluster(node_count=len(NODE_IDS))
        source.insert_rows(5000)
        source.start_stream(10, 0.05)
        time.sleep(3)
        gateway_id, = NODE_IDS - set(cluster.get_node_ids(1, source.name, "log_node_ids"))
        leader_id = int(cluster.get_source_column(1, source.name, "leader_node_id"))
        follower_id, = set(cluster.get_node_ids(1, source.name, "serving_node_ids")) - {leader_id}
        replica_id = leader_id if "--leader" in sys.argv else follower_id
        isolated_ids = set() if "--control" in sys.argv else {gateway_id, replica_id}
        for first_id in isolated_ids:
            for second_id in NODE_IDS - isolated_ids:
                cluster.blocked_links.update({(first_id, second_id), (second_id, first_id)})
        time.sleep(2)
        with cluster.open_connection(gateway_id) as connection:
            connection.execute("BEGIN ISOLATION LEVEL REPEATABLE READ")
            expected_rows = connection.execute(DIGEST_QUERY).rows
            time.sleep(130 if "--long" in sys.argv else 15)
            cluster.kill_nodes(replica_id)
            cluster.blocked_links.clear()
            time.sleep(10)
            try:
                rows = connection.execute(DIGEST_QUERY).rows
            except (SqlError, OSError) as error:
                return False, f"the transaction has ended: expected {expected_rows}, got {error}"
        return rows == expected_rows, f"expected {expected_rows}, got {rows}"


run_main("partitioned_lease_is_lost", main)
