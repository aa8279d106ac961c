#!/usr/bin/env python3
"""While S3 gives no answer, ingest stops once the write buffers are full, long before log_budget is used (P77).

The stall reaches the leader one checkpoint later than the follower, which may then be adopting a file. The failure is a race.
--control makes the requests fail instead. Write buffers then spill to the local disk.
"""

import sys
import time

from store_fault_history import CREATE_ITEM, PartialUpdateSource, RandomFaultHandler
from cluster import get_micros, run_main
from fault_cluster import create_fault_cluster, poll_until, start_thread

TRANSACTION_COUNT, ROW_COUNT, PADDING_BYTES = 400, 250, 4000


def main() -> tuple[bool, str]:
    with create_fault_cluster() as cluster:
        cluster.memory, cluster.extra_config = "1g", ['log_budget = "2g"']
        cluster.enable_s3()
        for proxy in cluster.s3_proxies.values():
            proxy.RequestHandlerClass = RandomFaultHandler
        cluster.start_cluster(source_count=0)
        cluster.execute_sql(1, "DROP TABLE item", CREATE_ITEM, "CREATE SOURCE shard")
        source = cluster.sources["shard"] = PartialUpdateSource(cluster, "shard")
        source.padding_bytes = PADDING_BYTES
        source.insert_rows(ROW_COUNT, ROW_COUNT)
        cluster.wait_until_ready(1, 2, 3)
        fault = 1, ["unavailable" if "--control" in sys.argv else "stalled"]
        leader_id = int(cluster.get_source_column(1, "shard", "leader_node_id"))
        for node_id in {1, 2, 3} - {leader_id}:
            cluster.s3_proxies[node_id].fault = fault
        source.insert_rows(ROW_COUNT, ROW_COUNT)
        time.sleep(12)
        cluster.s3_proxies[leader_id].fault = fault
        start_micros = get_micros()

        def send_transactions() -> None:
            for index in range(2, TRANSACTION_COUNT):
                source.ingest.send(source.generate_transaction(range(index * ROW_COUNT, (index + 1) * ROW_COUNT)))
        start_thread(send_transactions)
        while (saved_sequence := source.ingest.saved_sequence) < TRANSACTION_COUNT:
            if not poll_until(lambda: source.ingest.saved_sequence > saved_sequence, 25):
                return False, (f"nothing was saved for 25 s after {saved_sequence * ROW_COUNT * PADDING_BYTES >> 20} MiB, "
                               f"with a log_budget of 2048 MiB: {cluster.describe_sources(1)}")
        return True, f"{TRANSACTION_COUNT} transactions were saved in {(get_micros() - start_micros) // 1_000_000} s"


run_main("stalled_store_stops_ingest", main)
