#!/usr/bin/env python3
"""A node that stays paused through a put-back stores its DROP TABLE again, and discards the rows that were saved since.

The operator has omitted that node from step 1 of the procedure in docs/recovery.md. --control stops it.
"""

import shutil
import signal
import sys

from procedures import IS_CONTROL, put_back_copy

from cluster import run_main
from fault_cluster import create_fault_cluster, poll_until


def main() -> tuple[bool, str]:
    with create_fault_cluster() as cluster:
        cluster.memory = "1g"
        source, = cluster.start_cluster()
        source.insert_rows(1000, 1000)
        source.ingest.kill()
        cluster.extra_config = ["gateway_only = true"]
        cluster.start_nodes(4)
        cluster.extra_config = []
        cluster.wait_until_ready(4)
        cluster.kill_nodes(1, 2, 3, signal_number=signal.SIGTERM)
        shutil.copytree(cluster.object_directory, cluster.directory / "copy")
        cluster.execute_sql(4, "DROP TABLE item")
        cluster.processes[4].send_signal(signal.SIGKILL if IS_CONTROL else signal.SIGSTOP)
        put_back_copy(cluster)
        cluster.start_nodes(1, 2, 3)
        cluster.wait_for_sql(1, 2, 3)
        cluster.run_admin(1, "recover", "--from-checkpoint")
        source.restart_sender(1)
        source.insert_rows(1000, 1000)
        cluster.processes[4].send_signal(signal.SIGCONT)
        if poll_until(lambda: not cluster.execute_sql(1, "SELECT 1 FROM pg_tables WHERE tablename = 'item'").rows, 15):
            return False, "the resumed node has dropped the table"
        source.start_stream(2, 0.1)
        cluster.require_exact_result(1, 2, 3, timeout=15)
        return True, "nodes 1 to 3 have the rows that were saved after the put-back"


sys.argv.append("--in-place")
run_main("paused_node_restores_its_drop", main)
