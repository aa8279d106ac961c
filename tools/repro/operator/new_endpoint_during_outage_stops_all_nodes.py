#!/usr/bin/env python3
"""A node that reaches the bucket through another endpoint, while the old one is down, stops every other node.

The S3 endpoint of three nodes fails, and the operator restarts node 3 with a second endpoint of the same bucket. The others
cannot answer its probe, so it takes the bucket for a copy and starts a new incarnation. They exit when their endpoint is
back. --control changes the endpoint without the outage.
"""

import signal

from procedures import IS_CONTROL

from cluster import run_main
from fault_cluster import create_fault_cluster, poll_until


def main() -> tuple[bool, str]:
    with create_fault_cluster() as cluster:
        cluster.memory = "1g"
        cluster.enable_s3(2)
        old_endpoint, new_endpoint = cluster.s3_proxies.values()
        cluster.s3_proxies = dict.fromkeys((1, 2, 3), old_endpoint)
        source, = cluster.start_cluster()
        source.insert_rows(300, 100)
        source.start_stream(0)
        old_endpoint.fault = None if IS_CONTROL else "unavailable"
        cluster.kill_nodes(3, signal_number=signal.SIGTERM)
        cluster.s3_proxies[3] = new_endpoint
        cluster.start_nodes(3)
        poll_until(lambda: cluster.processes[3].poll() is not None or cluster.execute_sql(3, "SELECT 1"), 120)
        old_endpoint.fault = None
        poll_until(lambda: all(cluster.processes[node_id].poll() is not None for node_id in (1, 2)), 20)
        stopped_ids = [node_id for node_id in (1, 2) if cluster.processes[node_id].poll() is not None]
        if stopped_ids:
            return False, f"nodes {stopped_ids} stopped; node 3 answers {cluster.describe_query(3)}"
        cluster.require_exact_result(1, 2)
        return True, "nodes 1 and 2 keep serving"


run_main("new_endpoint_during_outage_stops_all_nodes", main)
