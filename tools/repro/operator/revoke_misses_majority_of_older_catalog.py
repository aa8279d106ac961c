#!/usr/bin/env python3
"""DROP ROLE succeeds, and the role keeps its rights behind a partition, if a node has joined since the partition began.

Nodes 2 and 3 reach neither node 1 nor the store. They are no majority of the four nodes in the new catalog, but still are one of the three in
their own. --control adds no node, and the statement then fails with 08007.
"""

import time

from procedures import IS_CONTROL, run_command

from cluster import require, run_main
from fault_cluster import SQL_OFFSET, create_fault_cluster
from pgwire import SqlError


def main() -> tuple[bool, str]:
    with create_fault_cluster() as cluster:
        cluster.enable_s3(4)
        cluster.enable_peer_proxies(4)
        source, = cluster.start_cluster()
        source.insert_rows(1000, 1000)
        cluster.execute_sql(1, "CREATE USER analyst", "GRANT SELECT ON item TO analyst")
        query = ("sql", "--port", cluster.get_port(2, SQL_OFFSET), "--user", "analyst", "-c", "SELECT count(*) FROM item")
        require(run_command(*query)[0] == 0, "the role cannot read before DROP ROLE")
        cluster.blocked_links.update(link for link in cluster.peer_proxy_ports if (link[0] in (2, 3)) != (link[1] in (2, 3)))
        for node_id in (2, 3):
            cluster.s3_proxies[node_id].fault = "unavailable"
        time.sleep(3)
        if not IS_CONTROL:
            cluster.start_nodes(4)
            cluster.wait_for_sql(4)
        try:
            notices = cluster.execute_sql(1, "REVOKE SELECT ON item FROM analyst; DROP ROLE analyst").notices
        except SqlError as error:
            return error.sqlstate == "08007", f"DROP ROLE reported the partition: {error}"
        time.sleep(15)
        source.insert_rows(1000, 1000)
        status, output = run_command(*query)
        return status != 0 or bool(notices), f"15 s after DROP ROLE returned with {notices=}, a new session of the role has {status=}: {output}"


run_main("revoke_misses_majority_of_older_catalog", main)
