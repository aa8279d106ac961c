#!/usr/bin/env python3
"""After two minutes without the link between nodes 1 and 4, both run a balancer and revert each other's placements without end (P126).

--control cuts the link between nodes 2 and 3.
"""

import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))
from cluster import run_main
from fault_cluster import create_fault_cluster

VERSION_QUERY = "SELECT max(catalog_version) FROM system.nodes"


def main() -> tuple[bool, str]:
    link = (2, 3) if "--control" in sys.argv else (1, 4)
    with create_fault_cluster() as cluster:
        cluster.enable_peer_proxies(4)
        for source in cluster.start_cluster(4, 3):
            source.insert_rows(5000)
            source.start_stream(0, 0.1)
        cluster.blocked_links.update({link, link[::-1]})
        time.sleep(160)
        first_version = int(cluster.execute_sql(2, VERSION_QUERY).rows[0][0])
        time.sleep(20)
        version_count = int(cluster.execute_sql(2, VERSION_QUERY).rows[0][0]) - first_version
        return version_count < 10, f"{version_count} catalog versions were written from 160 s to 180 s after the cut"


run_main("two_balancers_never_settle", main)
