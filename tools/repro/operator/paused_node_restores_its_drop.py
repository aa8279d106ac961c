#!/usr/bin/env python3
"""A node that stays paused through a put-back stores its DROP TABLE again, and discards the rows that were saved since.

The operator has omitted that node from step 1 of the procedure in docs/recovery.md. --control stops it.
--source drops the source instead, on the paused node 3, which is one of its members.
"""

import shutil
import signal
import sys

from procedures import IS_CONTROL, put_back_copy

from cluster import run_main
from fault_cluster import create_fault_cluster, poll_until

DROPS_SOURCE = "--source" in sys.argv


def main() -> tuple[bool, str]:
    with create_fault_cluster() as cluster:
        cluster.memory = "1g"
        source, = cluster.start_cluster()
        source.insert_rows(1000, 1000)
        source.ingest.kill()
        if not DROPS_SOURCE:
            cluster.extra_config = ["gateway_only = true"]
            cluster.start_nodes(4)
            cluster.extra_config = []
            cluster.wait_until_ready(4)
        paused_id, node_ids = (3, (1, 2)) if DROPS_SOURCE else (4, (1, 2, 3))
        cluster.kill_nodes(*node_ids, signal_number=signal.SIGTERM)
        shutil.copytree(cluster.object_directory, cluster.directory / "copy")
        cluster.execute_sql(paused_id, f"DROP SOURCE {source.name}" if DROPS_SOURCE else "DROP TABLE item")
        cluster.processes[paused_id].send_signal(signal.SIGKILL if IS_CONTROL else signal.SIGSTOP)
        put_back_copy(cluster)
        cluster.start_nodes(*node_ids)
        cluster.wait_for_sql(*node_ids)
        cluster.run_admin(1, "recover", "--from-checkpoint", *(["--lost-nodes", "3"] if DROPS_SOURCE else []))
        source.restart_sender(1)
        source.insert_rows(1000, 1000)
        cluster.processes[paused_id].send_signal(signal.SIGCONT)
        has_stopped = poll_until(lambda: cluster.processes[paused_id].poll() is not None, 15)
        if poll_until(lambda: not cluster.execute_sql(1, "SELECT 1 FROM pg_tables WHERE tablename = 'item'").rows, 15):
            return False, "the resumed node has dropped the table"
        if not has_stopped:
            return False, "the resumed node runs with a discarded catalog"
        source.start_stream(2, 0.1)
        cluster.require_exact_result(*node_ids, timeout=15)
        return True, f"nodes {node_ids} have the rows that were saved after the put-back"


sys.argv.append("--in-place")
run_main("paused_node_restores_its_drop", main)
