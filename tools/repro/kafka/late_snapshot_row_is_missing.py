#!/usr/bin/env python3
"""A load must not end without a row of Debezium's snapshot that has not reached its partition yet.

The script writes Debezium's records itself, and withholds the second row of one table. That table must fail. `--control` sends it in time.
"""

import subprocess
import sys
import time
from contextlib import ExitStack
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))
from cluster import encode_json, find_base_port, get_micros, run_main, start_cluster, wait_until
from kafka_processes import start_broker, start_class
from pgwire import SqlError

FIELDS = [{"field": "id", "type": "int32", "parameters": {"__debezium.source.column.type": "INT"}}]


def start_producer(cleanup: ExitStack, directory: Path, port: int) -> subprocess.Popen:
    start_broker(cleanup, directory, port)
    return start_class(cleanup, directory, str(Path(__file__).resolve().parent / "ProduceLines.java"), f"127.0.0.1:{port}")


def send_record(producer: subprocess.Popen, topic: str, key: dict, schema: dict, payload: dict) -> None:
    key_text = encode_json({"schema": {"fields": FIELDS}, "payload": key})
    producer.stdin.write(f"{f'shop.{topic}'.rstrip('.')}\t{key_text}\t{encode_json({'schema': schema, 'payload': payload})}\n")
    producer.stdout.readline()


def send_row(producer: subprocess.Popen, table: str, row_id: int, micros: int, transaction_id: str | None = None) -> None:
    source = {"version": "3.8.0.Final", "connector": "mysql", "name": "shop", "db": "shop", "table": table, "ts_us": micros,
              "pos": 1, "snapshot": None if transaction_id else "true"}
    send_record(producer, f"shop.{table}", {"id": row_id}, {"fields": [{"field": "after", "fields": FIELDS}]},
                {"after": {"id": row_id}, "source": source, "op": "c" if transaction_id else "r", "ts_ms": micros // 1000,
                 "transaction": transaction_id and {"id": transaction_id, "total_order": 1}})


def send_notification(producer: subprocess.Popen, kind: str, micros: int, **data: str) -> None:
    send_record(producer, "notification", {}, {}, {"aggregate_type": "Initial Snapshot", "type": kind, "timestamp": micros // 1000,
                                                   "additional_data": {"connector_name": "shop"} | data})


def send_statement(producer: subprocess.Popen, sql: str, micros: int, table: str | None = None) -> None:
    definition = {"primaryKeyColumnNames": ["id"], "columns": [{"name": "id", "typeName": "INT"}]}
    send_record(producer, "", {}, {}, {"source": {"name": "shop", "snapshot": "true"}, "ts_ms": micros // 1000, "ddl": sql,
                                       "tableChanges": [{"id": f'"shop"."{table}"', "table": definition}] if table else []})


def main() -> tuple[bool, str]:
    with start_cluster() as cluster, ExitStack() as cleanup:
        port = find_base_port()
        producer = start_producer(cleanup, cluster.temporary_directory, port)
        snapshot_micros = get_micros()
        send_notification(producer, "STARTED", snapshot_micros)
        send_statement(producer, "SET character_set_server=utf8mb4", snapshot_micros)
        for table, row_count in (("item", 2), ("event", 0)):
            send_statement(producer, f"CREATE TABLE {table} (id int PRIMARY KEY)", snapshot_micros, table)
            send_notification(producer, "IN_PROGRESS", snapshot_micros, data_collections="shop.item,shop.event")
            send_notification(producer, "TABLE_SCAN_COMPLETED", snapshot_micros, scanned_collection=f"shop.{table}", total_rows_scanned=str(row_count))
        send_notification(producer, "COMPLETED", get_micros())
        for row_id in (1, 2) if "--control" in sys.argv else (1,):
            send_row(producer, "item", row_id, snapshot_micros)
        for number in range(1, 31):
            time.sleep(0.1)
            boundary = {"id": f"a-b:{number}", "ts_ms": get_micros() // 1000, "event_count": 1}
            send_record(producer, "transaction", {}, {}, boundary | {"status": "BEGIN"})
            send_row(producer, "event", number, get_micros(), boundary["id"])
            send_record(producer, "transaction", {}, {}, boundary | {"status": "END"})
        cluster.execute(f"CREATE SOURCE shop FROM KAFKA 'kafka://127.0.0.1:{port}/shop?connect.url=none' WITH (accept_lossy_records = true)")
        wait_until(lambda: cluster.execute("SELECT count(*) FROM event").rows == [("30",)], "the load has ended")
        try:
            rows = cluster.execute("SELECT id FROM item ORDER BY id").rows
        except SqlError as error:
            return "--control" not in sys.argv and "lacks 1 of the 2 rows" in error.message, f"the table fails: {error}"
        return len(rows) == 2, f"expected both rows of the snapshot, got rows={rows}"


run_main("late_snapshot_row_is_missing", main)
