#!/usr/bin/env python3
"""A log's rows for table orders of schema sales must not reach the table public."sales.orders" (P25).

A refusal of the DDL or of the log passes. --control names the second table "sales_orders".
"""

import sys
from contextlib import suppress
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))
from cluster import encode_heartbeat, encode_transaction, get_micros, run_main, wait_until
from fault_cluster import create_fault_cluster, create_insert
from pgwire import SqlError

OTHER_NAME = "sales_orders" if "--control" in sys.argv else "sales.orders"


def main() -> tuple[bool, str]:
    with create_fault_cluster() as cluster:
        cluster.start_cluster(node_count=1, source_count=0)
        cluster.execute_sql(1, "CREATE SCHEMA sales", "CREATE TABLE sales.orders (id int PRIMARY KEY)", "CREATE SOURCE shard_1")
        ingest = cluster.open_ingest("shard_1")
        ingest.send(encode_transaction(1, get_micros(), [create_insert("sales.orders", id=1)]))
        wait_until(lambda: ingest.saved_sequence == 1, "sequence=1 is saved")
        ingest.finish()
        with suppress(SqlError):
            cluster.execute_sql(1, f'CREATE TABLE "{OTHER_NAME}" (id int PRIMARY KEY)')
        ingest, timestamp = cluster.open_ingest("shard_1"), get_micros()
        ingest.send(encode_transaction(2, timestamp, [create_insert("sales.orders", id=2)]) + encode_heartbeat(timestamp))
        if ingest.finish() != 0:
            return ingest.saved_sequence < 2, f"the sender refused the log: {ingest.get_stderr().strip()}"
        rows = cluster.query_at(1, timestamp, "SELECT id FROM sales.orders ORDER BY id").rows
        return rows == [("1",), ("2",)], f"expected the ids 1 and 2 in sales.orders, got {rows}"


run_main("dotted_table_name_takes_rows", main)
