#!/usr/bin/env python3
"""After a put-back, a node with an empty disk ends a stale node's wait, and the nodes with the saved rows are locked out (P1).

Node 1 has missed a CREATE TABLE and 1000 rows, and waits for a majority. Then a new gateway starts, or with --lost-disk node 2 without its
disk. --in-place keeps the store's inode. --control starts that node last.
"""

import shutil
import signal
import sys

from procedures import IS_CONTROL, put_back_copy

from cluster import require, run_main, wait_until
from fault_cluster import create_fault_cluster, poll_until

EMPTY_ID, CURRENT_IDS = (2, (3,)) if "--lost-disk" in sys.argv else (4, (2, 3))


def main() -> tuple[bool, str]:
    with create_fault_cluster() as cluster:
        def start_empty_node() -> None:
            cluster.extra_config = ["gateway_only = true"] * (EMPTY_ID == 4)
            cluster.start_nodes(EMPTY_ID)
            cluster.extra_config = []
            poll_until(lambda: cluster.execute_sql(EMPTY_ID, "SELECT 1"), 25)

        cluster.memory = "1g"
        source, = cluster.start_cluster()
        source.insert_rows(1000, 1000)
        shutil.copytree(cluster.object_directory, cluster.directory / "copy")
        cluster.execute_sql(1, "CREATE ROLE after_copy")
        cluster.kill_nodes(1)
        cluster.execute_sql(2, "CREATE TABLE later (id int PRIMARY KEY)")
        source.insert_rows(1000, 1000)
        source.ingest.kill()
        cluster.kill_nodes(2, 3, signal_number=signal.SIGKILL)
        put_back_copy(cluster)
        if EMPTY_ID == 2:
            cluster.wipe_nodes(2)
        cluster.start_nodes(1)
        wait_until(lambda: "may have a newer catalog" in (cluster.directory / "node-1.log").read_text(), "node 1 waits", 60)
        if not IS_CONTROL:
            start_empty_node()
        cluster.start_nodes(*CURRENT_IDS)
        query = "SELECT count(*) FROM pg_tables WHERE tablename = 'later'"
        if not poll_until(lambda: all(cluster.execute_sql(node_id, query).rows == [("1",)] for node_id in (1, *CURRENT_IDS)), 60):
            return False, "table later is missing: " + (cluster.directory / "node-3.log").read_text().splitlines()[-1]
        if IS_CONTROL:
            start_empty_node()
        cluster.wait_for_sql(EMPTY_ID)
        require(cluster.run_admin(1, "recover", "--from-checkpoint"), "admin recover failed")
        source.restart_sender(1)
        source.start_stream(2, 0.1)
        cluster.require_exact_result(1, 3, EMPTY_ID)
        return True, "all nodes have table later and the saved rows"


run_main("empty_node_ends_the_wait_on_a_copy", main)
