#!/usr/bin/env python3
"""P36: a transaction on a gateway-only node keeps its snapshot of busy, idle, empty and finished sources through restarts of all replicas."""

import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))
from cluster import run_main
from fault_cluster import DIGEST_QUERY, create_fault_cluster
from pgwire import SqlError


def main() -> tuple[bool, str]:
    with create_fault_cluster() as cluster:
        cluster.memory, cluster.extra_config = "1g", ["checkpoint_interval_seconds = 1"]
        busy, idle, empty, finished = cluster.start_cluster(3, 4)
        cluster.extra_config.append("gateway_only = true")
        cluster.start_nodes(4)
        cluster.extra_config.pop()
        for source in (busy, idle, finished):
            source.insert_rows(5000)
        cluster.execute_sql(1, f"ALTER SOURCE {finished.name} FINISH")
        for source, change_count in ((busy, 20), (idle, 0), (empty, 0)):
            source.start_stream(change_count, 0.02)
        cluster.wait_until_ready(4)
        time.sleep(4)
        with cluster.open_connection(4) as connection:
            connection.execute("BEGIN ISOLATION LEVEL REPEATABLE READ")
            expected_rows = sorted(connection.execute(DIGEST_QUERY).rows)
            for phase in ("idle", "changing"):
                if phase == "changing":
                    empty.key_count = 100
                    for source in (idle, empty):
                        source.stop_stream()
                        source.start_stream(20, 0.02)
                time.sleep(6)
                if "--control" not in sys.argv:
                    cluster.kill_nodes(1, 2, 3)
                    cluster.start_nodes(1, 2, 3)
                    cluster.wait_until_ready(1, 2, 3)
                time.sleep(5)
                try:
                    rows = sorted(connection.execute(DIGEST_QUERY).rows)
                except SqlError as error:
                    return False, f"{phase=} {error}"
                if rows != expected_rows:
                    return False, f"{phase=} {expected_rows=} {rows=}"
        return True, "the transaction kept its rows"


if __name__ == "__main__":
    run_main("transaction_over_idle_sources", main)
