#!/usr/bin/env python3
"""FINISH of a pushed source whose table is missing data must be refused, or leave a remedy that keeps the source (P23, P42).

--control applies the remedy, a truncate, without FINISH.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))
from cluster import encode_heartbeat, encode_transaction, get_micros, run_main, wait_until
from fault_cluster import create_fault_cluster, log_event, poll_until
from pgwire import SqlError


def main() -> tuple[bool, str]:
    with create_fault_cluster() as cluster:
        live, retired = cluster.start_cluster(source_count=2)
        for source in (live, retired):
            source.insert_rows(100, 100)
        live.start_stream(0)
        update = {"op": "update", "table": "item", "row": {"id": -1, "amount": 1}}
        retired.ingest.send(encode_transaction(2, get_micros(), [update]) + encode_heartbeat(get_micros()))
        wait_until(lambda: "missing data" in cluster.describe_query(1), "table item is missing data")
        try:
            cluster.execute_sql(1, "SELECT 1" if "--control" in sys.argv else f"ALTER SOURCE {retired.name} FINISH")
        except SqlError as error:
            log_event(f"FINISH was refused: {error}")
        retired.ingest.send(encode_transaction(3, get_micros(), [{"op": "truncate", "table": "item"}]) + encode_heartbeat(get_micros()))
        is_readable = poll_until(lambda: cluster.execute_sql(1, "SELECT count(*) FROM item"), 10)
        return is_readable, (f"expected a readable table after the truncate, got {cluster.describe_query(1)}; "
                             f"sender_error={retired.ingest.get_stderr().strip()!r}")


run_main("finish_with_missing_data_blocks_table", main)
