#!/usr/bin/env python3
"""A guard or a view's barrier makes a correlated subquery quadratic. Release 0.3.0 answers each within 2 s.

--control replaces the view with its query, and removes the guard.
"""

import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))

from cluster import encode_transaction, get_micros, run_main, start_cluster  # noqa: E402
from pgwire import SqlError  # noqa: E402

CUSTOMER_COUNT, ORDER_COUNT = 20_000, 200_000
VIEW_QUERY = "SELECT * FROM orders WHERE amount < 90"
QUERIES = {
    "view_key_and_inequality":
        "SELECT sum((SELECT count(*) FROM {view} v WHERE v.customer_id = c.id AND v.placed > c.joined)) FROM customer c",
    "view_inequality": "SELECT sum((SELECT count(*) FROM {view} v WHERE v.placed < c.joined)) FROM customer c",
    "view_latest_row": "SELECT sum((SELECT amount FROM {view} v WHERE v.customer_id = c.id AND v.placed <= c.joined "
                       "ORDER BY placed DESC LIMIT 1)) FROM customer c",
    "guarded_shared_key": "SELECT count(*) FROM customer c WHERE {guard} EXISTS (SELECT 1 FROM orders o WHERE "
                          "(o.customer_id = c.id AND o.amount % 2 = 1) OR (o.customer_id = c.id AND o.amount = 4))",
    "guarded_not_distinct": "SELECT count(*) FROM customer c WHERE {guard} EXISTS (SELECT 1 FROM orders o "
                            "WHERE o.customer_id IS NOT DISTINCT FROM c.id + 1)",
}


def main() -> tuple[bool, str]:
    is_control = "--control" in sys.argv
    failed_names = []
    with start_cluster() as cluster:
        cluster.execute("CREATE TABLE customer (id int PRIMARY KEY, joined int)",
                        "CREATE TABLE orders (id int PRIMARY KEY, customer_id int, amount int, placed int)",
                        f"CREATE VIEW small_orders AS {VIEW_QUERY}", "CREATE SOURCE shard_1")
        changes = [{"op": "insert", "table": "customer", "row": {"id": index, "joined": index}}
                   for index in range(CUSTOMER_COUNT)]
        changes += [{"op": "insert", "table": "orders",
                     "row": {"id": index, "customer_id": index % CUSTOMER_COUNT, "amount": index % 100, "placed": index}}
                    for index in range(ORDER_COUNT)]
        timestamp = get_micros()
        cluster.send_log("shard_1", encode_transaction(1, timestamp, changes))
        cluster.query_at(timestamp, "SELECT count(*) FROM orders")
        for name, template in QUERIES.items():
            sql = template.format(view=f"({VIEW_QUERY})" if is_control else "small_orders",
                                  guard="" if is_control else "c.id < 10 OR")
            start = time.monotonic()
            try:
                outcome = str(cluster.execute("SET statement_timeout = '5s'", sql).rows)
            except SqlError as error:
                outcome = str(error)
                failed_names.append(name)
            print(f"{name}: {outcome} after {time.monotonic() - start:.2f} s")
    return not failed_names, f"{len(failed_names)} of {len(QUERIES)} queries exceed statement_timeout=5s: {failed_names}"


run_main("subquery_loses_decorrelation", main)
