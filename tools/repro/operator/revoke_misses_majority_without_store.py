#!/usr/bin/env python3
"""DROP ROLE returns on a node that has the object store, and the role keeps its rights on the other side of a partition.

Nodes 2 and 3 reach neither node 1 nor the store. They confirm each other's outdated catalog as a majority, which need not intersect
with the nodes that can commit a revocation. --control leaves them their connection to the store.
"""

import time

from procedures import IS_CONTROL, run_command

from cluster import require, run_main
from fault_cluster import SQL_OFFSET, create_fault_cluster
from pgwire import SqlError


def main() -> tuple[bool, str]:
    with create_fault_cluster() as cluster:
        cluster.enable_s3()
        cluster.enable_peer_proxies(3)
        source, = cluster.start_cluster()
        source.insert_rows(1000, 1000)
        cluster.execute_sql(1, "CREATE USER analyst", "GRANT SELECT ON item TO analyst")
        query = ("sql", "--port", cluster.get_port(2, SQL_OFFSET), "--user", "analyst", "-c", "SELECT count(*) FROM item")
        require(run_command(*query)[0] == 0, "the role cannot read before DROP ROLE")
        cluster.blocked_links.update(link for link in cluster.peer_proxy_ports if 1 in link)
        for node_id in () if IS_CONTROL else (2, 3):
            cluster.s3_proxies[node_id].fault = "unavailable"
        time.sleep(3)
        try:
            notices = cluster.execute_sql(1, "REVOKE SELECT ON item FROM analyst; DROP ROLE analyst").notices
        except SqlError as error:
            return not IS_CONTROL, f"DROP ROLE reported the partition: {error}"
        time.sleep(15)
        source.insert_rows(1000, 1000)
        status, output = run_command(*query)
        return status != 0 or bool(notices), f"15 s after DROP ROLE returned with {notices=}, a new session of the role has {status=}: {output}"


run_main("revoke_misses_majority_without_store", main)
