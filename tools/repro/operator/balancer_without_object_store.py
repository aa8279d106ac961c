#!/usr/bin/env python3
"""No replica moves while the node with the lowest id lacks the object store, so `admin drain` of that node never ends (P126).

--control takes the object store from node 3, and drains that.
"""

import subprocess
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))
from cluster import require, run_main
from fault_cluster import create_fault_cluster


def main() -> tuple[bool, str]:
    node_id = 3 if "--control" in sys.argv else 1
    with create_fault_cluster() as cluster:
        cluster.enable_s3(4)
        source, = cluster.start_cluster()
        source.insert_rows(5000)
        source.start_stream(5, 0.05)
        cluster.s3_proxies[node_id].fault = "unavailable"
        cluster.start_nodes(4)
        cluster.wait_until_ready(4)
        try:
            require(cluster.run_admin(2, "drain", str(node_id)), f"the drain of {node_id=} failed")
        except subprocess.TimeoutExpired:
            return False, f"the drain of {node_id=} did not end in 60 s: {cluster.describe_sources(2)}"
        cluster.require_exact_result(2)
        return True, f"{node_id=} was drained"


run_main("balancer_without_object_store", main)
