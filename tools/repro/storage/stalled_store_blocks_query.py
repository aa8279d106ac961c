#!/usr/bin/env python3
"""A query that needs uncached data waits for the one replica whose S3 requests get no answer, although the other can run it (P69, P72).

--control makes those requests fail instead.
"""

import sys
import time

from store_fault_history import CREATE_ITEM, PADDING_QUERY, PartialUpdateSource, RandomFaultHandler
from cluster import require, run_main
from fault_cluster import create_fault_cluster
from pgwire import SqlError

QUERY_COUNT = 3


def main() -> tuple[bool, str]:
    with create_fault_cluster() as cluster:
        cluster.memory, cluster.cache_size = "1g", "64m"
        cluster.enable_s3()
        for proxy in cluster.s3_proxies.values():
            proxy.RequestHandlerClass = RandomFaultHandler
        cluster.start_cluster(source_count=0)
        cluster.execute_sql(1, "DROP TABLE item", CREATE_ITEM, "CREATE SOURCE shard")
        source = cluster.sources["shard"] = PartialUpdateSource(cluster, "shard")
        source.padding_bytes = 8000
        source.insert_rows(50_000, 500)
        source.start_stream(0)
        time.sleep(12)
        serving_ids = cluster.get_node_ids(1, "shard", "serving_node_ids")
        cluster.execute_sql(serving_ids[1], PADDING_QUERY)
        cluster.s3_proxies[serving_ids[0]].fault = 1, ["unavailable" if "--control" in sys.argv else "stalled"]
        errors = []
        for _ in range(QUERY_COUNT):
            try:
                mismatch = cluster.find_mismatch(cluster.execute_sql(serving_ids[1], PADDING_QUERY))
                require(not mismatch, f"wrong result: {mismatch}")
            except SqlError as error:
                errors.append(str(error))
        return not errors, f"{len(errors)} of {QUERY_COUNT} queries on the healthy node failed {errors[:1]}: {cluster.describe_sources(serving_ids[1])}"


run_main("stalled_store_blocks_query", main)
