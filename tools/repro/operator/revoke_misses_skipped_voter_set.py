#!/usr/bin/env python3
"""DROP ROLE succeeds, and the role keeps its rights behind a partition, if the statement's node never saw that side's set of voters (P135).

Gateway 5 is cut off while node 4 is drained, nodes 2 and 3 are partitioned, and node 6 replaces node 4. Nodes 2 and 3 are two of four voters
in both catalogs that the gateway has seen, but two of three in their own. --control leaves the gateway connected, and expects 08007.
"""

import time

from procedures import IS_CONTROL, run_command

from cluster import require, run_main
from fault_cluster import SQL_OFFSET, create_fault_cluster
from pgwire import SqlError

GATEWAY_ID = 5


def main() -> tuple[bool, str]:
    with create_fault_cluster() as cluster:
        def isolate_groups(*groups: set[int]) -> None:
            links = {link for link in cluster.peer_proxy_ports for group in groups if (link[0] in group) != (link[1] in group)}
            cluster.blocked_links.update(links)
            for node_id, proxy in cluster.s3_proxies.items():
                proxy.fault = "unavailable" if any(node_id in group for group in groups) else None
            # A node that returns reaches the object store before its peers.
            time.sleep(8)
            cluster.blocked_links.intersection_update(links)

        cluster.memory = "1g"
        cluster.enable_s3(6)
        cluster.enable_peer_proxies(6)
        source, = cluster.start_cluster()
        source.insert_rows(1000, 1000)
        cluster.execute_sql(1, "CREATE USER analyst", "GRANT SELECT ON item TO analyst")
        for node_id in (4, GATEWAY_ID):
            cluster.extra_config = ["gateway_only = true"] * (node_id == GATEWAY_ID)
            cluster.start_nodes(node_id)
            cluster.wait_until_ready(node_id)
        cluster.extra_config = []
        query = ("sql", "--port", cluster.get_port(2, SQL_OFFSET), "--user", "analyst", "-c", "SELECT count(*) FROM item")
        require(run_command(*query)[0] == 0, "the role cannot read before DROP ROLE")
        gateway_ids = set() if IS_CONTROL else {GATEWAY_ID}
        isolate_groups(gateway_ids)
        require(cluster.run_admin(1, "drain", "4"), "admin drain failed")
        isolate_groups(gateway_ids, {2, 3})
        cluster.start_nodes(6)
        cluster.wait_for_sql(6)
        isolate_groups({2, 3})
        try:
            notices = cluster.execute_sql(GATEWAY_ID, "REVOKE SELECT ON item FROM analyst; DROP ROLE analyst").notices
        except SqlError as error:
            return error.sqlstate == "08007", f"DROP ROLE reported the partition: {error}"
        time.sleep(15)
        status, output = run_command(*query)
        return status != 0 or bool(notices), f"15 s after DROP ROLE returned with {notices=}, a new session of the role has {status=}: {output}"


run_main("revoke_misses_skipped_voter_set", main)
