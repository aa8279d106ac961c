#!/usr/bin/env python3
"""Drained nodes that are half of the catalog never leave it, so any later outage of the object store refuses all queries.

Three machines replace the three old ones, which are drained and then stopped. The balancer removes nodes only while a majority
of the catalog reports, and a node confirms rights without the store only through such a majority. --case gateways instead adds
three gateway-only nodes, and drains and stops those. --control removes only two nodes. It takes about four minutes.
"""

import argparse
import signal
import time

from procedures import IS_CONTROL

from cluster import require, run_main
from fault_cluster import create_fault_cluster, poll_until

parser = argparse.ArgumentParser(description=__doc__)
parser.add_argument("--case", choices=("replacement", "gateways"), default="replacement")
parser.add_argument("--control", action="store_true")
HAS_GATEWAYS = parser.parse_args().case == "gateways"
NODE_QUERY = "SELECT node_id FROM system.nodes ORDER BY 1"


def main() -> tuple[bool, str]:
    with create_fault_cluster() as cluster:
        cluster.memory = "1g"
        cluster.enable_s3(6)
        source, = cluster.start_cluster()
        source.insert_rows(1000, 1000)
        source.start_stream(0, 0.05)
        cluster.execute_sql(1, "CREATE USER analyst", "GRANT SELECT ON item TO analyst")
        cluster.extra_config = ["gateway_only = true"] if HAS_GATEWAYS else []
        cluster.start_nodes(4, 5, 6)
        cluster.wait_until_ready(4, 5, 6)
        server_id, *removed_ids = (1, 4, 5, 6) if HAS_GATEWAYS else (4, 1, 2, 3)
        removed_ids = removed_ids[:2] if IS_CONTROL else removed_ids
        for node_id in removed_ids:
            require(cluster.run_admin(server_id, "drain", str(node_id)), f"drain of {node_id=} failed")
        cluster.kill_nodes(*removed_ids, signal_number=signal.SIGTERM)
        are_removed = poll_until(lambda: len(cluster.execute_sql(server_id, NODE_QUERY).rows) == 6 - len(removed_ids), 160)
        node_ids = [int(node_id) for node_id, in cluster.execute_sql(server_id, NODE_QUERY).rows]

        query = "SET ROLE analyst; SELECT count(*) FROM item"
        require("1000" in cluster.describe_query(server_id, query), "the query failed before the outage")
        for proxy in cluster.s3_proxies.values():
            proxy.fault = "unavailable"
        time.sleep(5)
        answer = cluster.describe_query(server_id, query)
        return are_removed and answer == "[('1000',)]", f"{removed_ids=} catalog has {node_ids=}; during the S3 outage: {answer}"


run_main("drained_nodes_never_leave_the_catalog", main)
