#!/usr/bin/env python3
"""Small queries read the 40 dictionaries of each of 200 tables, on a node with memory = "1g". Each must get its answer.

Together, the dictionaries exceed the heap. --control uses 20 tables. With --update, partial updates first read those of 150 tables.
"""

import sys
import time

from stress_support import IS_CONTROL, describe_exits
from cluster import encode_heartbeat, encode_transaction, get_micros, require, run_main, wait_until
from fault_cluster import create_fault_cluster, create_insert, log_event

HAS_UPDATES = "--update" in sys.argv
TABLE_COUNT, COLUMN_COUNT, ROW_COUNT, VALUE_LENGTH = 20 if IS_CONTROL else 150 if HAS_UPDATES else 200, 40, 250, 200


def main() -> tuple[bool, str]:
    with create_fault_cluster() as cluster:
        cluster.memory = "1g"
        cluster.start_cluster(node_count=1, source_count=0)
        tables, columns = [f"table_{index}" for index in range(TABLE_COUNT)], [f"column_{index}" for index in range(COLUMN_COUNT)]
        definitions = ", ".join(f"{column} text" for column in columns)
        cluster.execute_sql(1, ";".join(f"CREATE TABLE {table} (id int PRIMARY KEY, {definitions})" for table in tables), "CREATE SOURCE shard_1")
        ingest = cluster.open_ingest("shard_1")
        values = [f"{row_id:03}".ljust(VALUE_LENGTH, "x") for row_id in range(ROW_COUNT)]
        for sequence, table in enumerate(tables, 1):
            timestamp = get_micros()
            inserts = [create_insert(table, id=row_id, **dict.fromkeys(columns, value)) for row_id, value in enumerate(values)]
            ingest.send(encode_transaction(sequence, timestamp, inserts) + encode_heartbeat(timestamp))
        wait_until(lambda: ingest.saved_sequence == TABLE_COUNT, "all transactions are saved")
        if HAS_UPDATES:
            time.sleep(12)  # A checkpoint flushes the rows.
            timestamp = get_micros()
            updates = [{"op": "update", "table": table, "row": {"id": row_id, columns[0]: value}}
                       for table in tables for row_id, value in enumerate(values[:10])]
            ingest.send(encode_transaction(TABLE_COUNT + 1, timestamp, updates) + encode_heartbeat(timestamp))
        log_event("reading")
        with cluster.open_connection(1, 120) as connection:
            connection.execute(f"SET statement_timeout = '90s'; SET min_snapshot_timestamp = '{timestamp}'")
            for table in tables * 2:
                rows = connection.execute(f"SELECT * FROM {table} ORDER BY id").rows
                require(rows == [(str(row_id), *[value] * COLUMN_COUNT) for row_id, value in enumerate(values)], f"{table=} has other rows")
        return not describe_exits(cluster), f"read {TABLE_COUNT} tables twice; exits={describe_exits(cluster)}"


run_main("dictionaries_fill_heap", main)
