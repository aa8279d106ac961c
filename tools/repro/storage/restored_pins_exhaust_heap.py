#!/usr/bin/env python3
"""Transactions that outlive a restart of their replicas must not exhaust a node's heap (P36, P74).

Each of 100 transactions on a gateway-only node reads one small table, beside 1,000 tables of one row. --control restarts no node.
"""

import signal
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))
from cluster import encode_json, require, run_main
from fault_cluster import DIGEST_QUERY, create_fault_cluster, create_insert, log_event
from pgwire import SqlError

TABLE_COUNT, TRANSACTION_COUNT, GATEWAY_ID = 1000, 100, 4


def main() -> tuple[bool, str]:
    with create_fault_cluster() as cluster:
        cluster.memory, cluster.extra_config = "1g", ["gateway_only = true"]
        cluster.start_nodes(GATEWAY_ID)
        cluster.extra_config = ["checkpoint_interval_seconds = 3"]
        sources = cluster.start_cluster(source_count=3)
        cluster.execute_sql(1, "; ".join(f"CREATE TABLE table_{index} (id bigint PRIMARY KEY)" for index in range(TABLE_COUNT)))
        inserts = "".join(encode_json(create_insert(f"table_{index}", id=1)) + "\n" for index in range(TABLE_COUNT)).encode()
        for source in sources:
            source.insert_rows(100, 100)
            source.ingest.send(source.generate_transaction([0]).replace(b"\n", b"\n" + inserts, 1))
            source.start_stream(2, 0.02)
        cluster.require_exact_result(GATEWAY_ID)
        transactions = []
        for _ in range(TRANSACTION_COUNT):
            connection = cluster.open_connection(GATEWAY_ID)
            connection.execute("BEGIN ISOLATION LEVEL REPEATABLE READ")
            transactions.append((connection, set(connection.execute(DIGEST_QUERY).rows)))
            time.sleep(0.03)
        time.sleep(10)
        if "--control" not in sys.argv:
            cluster.kill_nodes(1, 2, 3, signal_number=signal.SIGTERM)
            cluster.start_nodes(1, 2, 3)
            cluster.wait_until_ready(1, 2, 3)
        errors, stopped_ids = [], []
        for index, (connection, expected) in enumerate(transactions):
            try:
                require(set(connection.execute(DIGEST_QUERY).rows) == expected, f"the transaction at {index=} has other rows")
            except SqlError as error:
                errors.append(str(error))
                log_event(f"{index=}: {error}")
            if stopped_ids := [node_id for node_id, process in cluster.processes.items() if process.poll() is not None]:
                break
        return not errors and not stopped_ids, f"stopped node_ids={stopped_ids} error_count={len(errors)} last_error={errors[-1:]}"


run_main("restored_pins_exhaust_heap", main)
