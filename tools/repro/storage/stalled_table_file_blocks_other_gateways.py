#!/usr/bin/env python3
"""While one node's S3 stalls, its reads of writable tables keep its query slots, and queries through the healthy nodes hang (P69, P72).

The manual says that a fragment moves to another replica when its node "waits for a stalled disk or store". The request that opens an
uncached object neither gives up the thread's slot nor counts as a download, so the fragments queue behind it and never move.
--snapshot reads a named snapshot through the healthy node instead, and no writable table.
--control stalls S3 too, but reads neither.
"""

import sys
import time
from contextlib import suppress

from store_fault_history import RandomFaultHandler
from cluster import require, run_main
from fault_cluster import DIGEST_QUERY, FaultCluster, create_fault_cluster, log_event, start_thread
from pgwire import SqlError

TABLE_COUNT = 4


def read_table(cluster: FaultCluster, node_id: int, index: int) -> None:
    with suppress(OSError, SqlError):
        cluster.execute_sql(node_id, f"SELECT sum(id) FROM report_{index}")


def main() -> tuple[bool, str]:
    with create_fault_cluster() as cluster:
        cluster.memory = "1g"
        cluster.enable_s3()
        for proxy in cluster.s3_proxies.values():
            proxy.RequestHandlerClass = RandomFaultHandler
        source, = cluster.start_cluster()
        source.insert_rows(20_000)
        source.start_stream(5, 0.02)
        stalled_id, healthy_id = cluster.get_node_ids(1, source.name, "serving_node_ids")
        gateway_id = 6 - stalled_id - healthy_id
        for index in range(TABLE_COUNT):
            cluster.execute_sql(gateway_id, f"CREATE TABLE report_{index} AS SELECT generate_series(1, 100) AS id")
        cluster.execute_sql(gateway_id, DIGEST_QUERY)
        settings = []
        if "--snapshot" in sys.argv and "--control" not in sys.argv:
            cluster.execute_sql(gateway_id, "SET statement_timeout = '25s'", "CREATE SNAPSHOT earlier")
            settings = ["SET snapshot_name = 'earlier'"]
        cluster.s3_proxies[stalled_id].fault = 1, ["stalled"]
        for index in range(0 if "--control" in sys.argv or settings else TABLE_COUNT):
            start_thread(read_table, cluster, stalled_id, index)
        time.sleep(4)
        for _ in range(30):
            try:
                mismatch = cluster.find_mismatch(cluster.execute_sql(gateway_id, *settings, DIGEST_QUERY))
                require(not mismatch, f"wrong result: {mismatch}")
            except SqlError as error:
                log_event(f"{gateway_id=} {stalled_id=} {healthy_id=}: {error}")
                require(error.sqlstate == "57014", f"unexpected error: {error}")
                return False, "a query through a healthy node did not end in 15 s, although its source has a healthy replica"
            time.sleep(0.2)
        return True, "all queries through the healthy node were answered"


run_main("stalled_table_file_blocks_other_gateways", main)
