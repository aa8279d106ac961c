#!/usr/bin/env python3
"""A node that alone has dropped a table starts late after a put-back, and its DROP discards the rows that were saved since (P1).

--control lets that node create a role instead.
"""

import shutil
import signal

from procedures import IS_CONTROL, adopt_store, put_back_copy

from cluster import run_main
from fault_cluster import create_fault_cluster


def main() -> tuple[bool, str]:
    with create_fault_cluster() as cluster:
        cluster.memory = "1g"
        source, = cluster.start_cluster()
        source.insert_rows(1000, 1000)
        source.ingest.kill()
        cluster.kill_nodes(1, 2, signal_number=signal.SIGTERM)
        shutil.copytree(cluster.object_directory, cluster.directory / "copy")
        cluster.execute_sql(3, "CREATE ROLE late" if IS_CONTROL else "DROP TABLE item")
        cluster.kill_nodes(3)
        put_back_copy(cluster)
        cluster.start_nodes(1, 2)
        cluster.wait_for_sql(1, 2)
        cluster.run_admin(1, "recover", "--from-checkpoint", "--lost-nodes", "3")
        source.restart_sender(1)
        source.insert_rows(1000, 1000)
        cluster.start_nodes(3)
        adopt_store(cluster, 3, 'role "late" is only on this node' if IS_CONTROL else '"item" is only in object_store')
        cluster.wait_until_ready(3)
        source.start_stream(2, 0.1)
        cluster.require_exact_result(1, 2, 3)
        return True, "all nodes have the rows that were saved after the put-back"


run_main("late_drop_discards_saved_rows", main)
