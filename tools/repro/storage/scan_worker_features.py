#!/usr/bin/env python3
"""Compares scan workers with replicas through DDL, indexes, row policies and writable tables, and scales them with `cluster start`."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))
from cluster import Cluster, Record, encode_heartbeat, encode_transaction, get_micros, require, run_main, start_cluster, wait_until
from pgwire import Connection, format_timestamp

ROW_COUNT = 80_000
STRIPED = "SET scan_stripe_rows = 50"
ALL_COLUMNS = "SELECT count(*), sum(hashtext(concat_ws('|', {}))) FROM item"


def send_changes(cluster: Cluster, connection: Connection, sequence: int, changes: list[Record]) -> None:
    timestamp = get_micros()
    for name in ("first", "second"):
        cluster.send_log(name, encode_transaction(sequence, timestamp, changes) + encode_heartbeat(get_micros()))
    connection.execute(f"SET min_snapshot_timestamp = '{format_timestamp(timestamp)}'")


def create_changes(operation: str, row_ids: range, **values: object) -> list[Record]:
    return [{"op": operation, "table": "item", "row": {"id": row_id, "amount": row_id * 7919 % 100_003, "label": f"l{row_id % 977}", **values}}
            for row_id in row_ids]


def wait_for_workers(connection: Connection, sql: str, worker_count: int) -> None:
    connection.execute(STRIPED)
    wait_until(lambda: f"Fragments on scan workers: {worker_count}" in str(connection.execute("EXPLAIN ANALYZE " + sql).rows),
               f"{worker_count=} run {sql}", 30)


def compare_answers(connection: Connection, sql: str, expected_count: int, worker_count: int = 2) -> None:
    wait_for_workers(connection, sql, worker_count)
    actual = connection.execute(sql).rows
    connection.execute("SET scan_stripe_rows = 0")
    expected = connection.execute(sql).rows
    require(actual == expected and actual[0][0] == str(expected_count), f"{sql}: {expected_count=} {expected=} {actual=}")


def main() -> tuple[bool, str]:
    with start_cluster() as cluster:
        cluster.run_command("start", "--scan-workers", "2")
        cluster.refresh_status()
        require([node["scan_worker"] for node in cluster.nodes] == [False] * 3 + [True] * 2, f"unexpected roles: {cluster.nodes}")
        cluster.execute("CREATE TABLE item (id bigint PRIMARY KEY, amount integer, label text)", "CREATE SOURCE first", "CREATE SOURCE second",
                        "CREATE INDEX ON item (amount)", "ALTER TABLE item SET SHARDED")
        # A worker is the gateway, so one fragment runs on its own node.
        with cluster.connect(3, "-c aggregate_cache=off") as connection, cluster.connect(0, "-c aggregate_cache=off") as transaction:
            send_changes(cluster, connection, 1, create_changes("insert", range(ROW_COUNT)))
            send_changes(cluster, connection, 2, create_changes("update", range(0, ROW_COUNT, 9), label=None))
            wait_until(lambda: int(cluster.execute("SELECT sum(file_bytes) FROM system.tables").rows[0][0] or 0) > 0, "a file is written")
            compare_answers(connection, ALL_COLUMNS.format("id, amount, label, _source"), 2 * ROW_COUNT)
            compare_answers(connection, "SELECT count(*), sum(id) FROM item WHERE amount BETWEEN 1000 AND 1499",
                            2 * sum(1000 <= row_id * 7919 % 100_003 < 1500 for row_id in range(ROW_COUNT)))
            connection.execute("CREATE TEMPORARY TABLE chosen AS SELECT 'l5' AS label")
            compare_answers(connection, "SELECT count(*), max(label) FROM item JOIN chosen USING (label)",
                            2 * sum(row_id % 9 > 0 for row_id in range(5, ROW_COUNT, 977)))

            transaction.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT count(*) FROM item")
            connection.execute("ALTER TABLE item ADD COLUMN price numeric(30, 2) DEFAULT 1.5")
            connection.execute("ALTER TABLE item ALTER COLUMN amount TYPE numeric(12, 1)")
            send_changes(cluster, connection, 3, create_changes("update", range(0, ROW_COUNT, 100), price="1e25"))
            compare_answers(connection, ALL_COLUMNS.format("id, amount, label, price"), 2 * ROW_COUNT)

            cluster.execute("CREATE ROLE analyst", "GRANT SELECT ON item TO analyst", "ALTER TABLE item ENABLE ROW LEVEL SECURITY",
                            "CREATE POLICY even ON item USING (id % 2 = 0)")
            rows = cluster.execute("SET ROLE analyst", STRIPED, "SELECT count(*), sum(id % 2) FROM item").rows
            require([tuple(row) for row in rows] == [(str(ROW_COUNT), "0")], f"the policy leaves {rows=}")

            send_changes(cluster, connection, 4, [{"op": "truncate", "table": "item"}, *create_changes("insert", range(5000), price=2)])
            compare_answers(connection, ALL_COLUMNS.format("id, price"), 10_000)
            compare_answers(transaction, ALL_COLUMNS.format("id, amount, label"), 2 * ROW_COUNT)

            cluster.run_command("start", "--scan-workers", "1")
            wait_until(lambda: len(cluster.execute("SELECT 1 FROM system.nodes").rows) == 4, "the stopped worker leaves the catalog", 30)
            compare_answers(connection, ALL_COLUMNS.format("id, label"), 10_000, 1)
    return True, "workers and replicas agree"


run_main("scan_worker_features", main)
