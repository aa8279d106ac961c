#!/usr/bin/env python3
"""A transaction on a staged source that lags behind the cluster's horizon loses its snapshot when one replica is killed (P36, P72).

Only some transactions are affected. The script repeats one until system.pins lists it on a single replica, and then kills that replica.
--control gives the staged source current timestamps.
"""

import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))
from cluster import require, run_main
from fault_cluster import DIGEST_QUERY, create_fault_cluster
from pgwire import SqlError

TRANSACTION_COUNT = 100


def main() -> tuple[bool, str]:
    with create_fault_cluster() as cluster:
        live_source, = cluster.start_cluster()
        staged_source = cluster.create_source("staged", "WITH (staged = true)")
        staged_source.clock_offset = 0 if "--control" in sys.argv else -60_000_000
        for source in (live_source, staged_source):
            source.insert_rows(5000)
            source.start_stream(5, 0.005)
        del cluster.sources[live_source.name]  # The queries do not select it.
        cluster.wait_until_ready(1, 2, 3)
        serving_ids = cluster.get_node_ids(1, "staged", "serving_node_ids")
        gateway_id, = {1, 2, 3} - set(serving_ids)
        with cluster.open_connection(gateway_id) as connection:
            connection.execute("SET snapshot_sources = 'staged'")
            for transaction_number in range(1, TRANSACTION_COUNT + 1):
                connection.execute("ROLLBACK")
                time.sleep(0.3)
                connection.execute("BEGIN ISOLATION LEVEL REPEATABLE READ")
                connection.execute(DIGEST_QUERY)
                time.sleep(0.1)
                pin_rows = cluster.execute_sql(gateway_id, f"SELECT node_id FROM system.pins WHERE gateway_node_id = {gateway_id}").rows
                if len(pin_rows) == 1:
                    break
            time.sleep(12)
            cluster.kill_nodes(int(pin_rows[0][0]))
            try:
                mismatch = cluster.find_mismatch(connection.execute(DIGEST_QUERY))
            except SqlError as error:
                return False, f"{transaction_number=} lost its snapshot: {error}"
            require(not mismatch, f"wrong result: {mismatch}")
        return True, f"{transaction_number=} kept its snapshot"


run_main("lagging_staged_source_loses_snapshot", main)
