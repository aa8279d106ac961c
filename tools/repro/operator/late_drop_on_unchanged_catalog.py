#!/usr/bin/env python3
"""A late node's DROP TABLE discards the rows that were saved after a put-back, if the others have written no catalog version since (P1).

The copy is put back in place, so nodes 1 to 3 start as usual. Node 4 then stores its newer catalog as a repair.
--control lets that node create a role instead.
"""

import shutil
import signal
import sys

from procedures import IS_CONTROL, adopt_store, put_back_copy, require_waiting_node

from cluster import run_main, wait_until
from fault_cluster import FaultCluster, create_fault_cluster, log_event


def start_gateway(cluster: FaultCluster) -> None:
    cluster.extra_config = ["gateway_only = true"]
    cluster.start_nodes(4)
    cluster.extra_config = []


def main() -> tuple[bool, str]:
    with create_fault_cluster() as cluster:
        cluster.memory = "1g"
        source, = cluster.start_cluster()
        source.insert_rows(1000, 1000)
        source.ingest.kill()
        start_gateway(cluster)
        cluster.wait_until_ready(4)
        cluster.kill_nodes(1, 2, 3, signal_number=signal.SIGTERM)
        shutil.copytree(cluster.object_directory, cluster.directory / "copy")
        cluster.execute_sql(4, "CREATE ROLE late" if IS_CONTROL else "DROP TABLE item")
        cluster.kill_nodes(4)
        put_back_copy(cluster)
        cluster.start_nodes(1, 2, 3)
        cluster.wait_for_sql(1, 2, 3)
        cluster.run_admin(1, "recover", "--from-checkpoint")
        log_event(cluster.describe_sources(1))
        source.restart_sender(1)
        source.insert_rows(1000, 1000)
        start_gateway(cluster)
        if IS_CONTROL:
            cluster.wait_until_ready(4)
        else:
            require_waiting_node(cluster, 4, '"item" is only in object_store')
        source.start_stream(2, 0.1)
        cluster.require_exact_result(1, 2, 3, timeout=15)
        if not IS_CONTROL:
            adopt_store(cluster, 4, '"item" is only in object_store', history="node")
            wait_until(lambda: not cluster.execute_sql(1, "SELECT 1 FROM pg_tables WHERE tablename = 'item'").rows, "the selected DROP applies")
        return True, "nodes 1 to 3 have the rows that were saved after the put-back"


sys.argv.append("--in-place")
run_main("late_drop_on_unchanged_catalog", main)
