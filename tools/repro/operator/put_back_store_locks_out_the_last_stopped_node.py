#!/usr/bin/env python3
"""After a copy of the object store is put back, every node must start, whatever the order in which they stopped and start.

Node 3 stops last, after one more DDL statement, and starts after nodes 1 and 2 accept SQL. It then needs `admin adopt-store`.
--control starts all at once. --ddl-on-copy runs a statement on the copy before node 3 starts. --in-place keeps the store's inode.
"""

import shutil
import signal
import sys

from procedures import IS_CONTROL, adopt_store, put_back_copy

from cluster import run_main
from fault_cluster import create_fault_cluster, poll_until


def main() -> tuple[bool, str]:
    with create_fault_cluster() as cluster:
        cluster.memory = "1g"
        source, = cluster.start_cluster()
        source.insert_rows(1000, 1000)
        source.ingest.kill()
        shutil.copytree(cluster.object_directory, cluster.directory / "copy")
        cluster.kill_nodes(1, 2, signal_number=signal.SIGTERM)
        cluster.execute_sql(3, "CREATE ROLE later")
        cluster.kill_nodes(3, signal_number=signal.SIGTERM)
        put_back_copy(cluster)
        cluster.start_nodes(1, 2)
        if not IS_CONTROL:
            cluster.wait_for_sql(1, 2)
            if "--ddl-on-copy" in sys.argv:
                cluster.execute_sql(1, "CREATE ROLE other")
        cluster.start_nodes(3)
        if not IS_CONTROL:
            adopt_store(cluster, 3, 'role "later" is only on this node')
        has_passed = poll_until(lambda: cluster.execute_sql(3, "SELECT 1"), 30)
        return has_passed, f"status={cluster.processes[3].poll()} {(cluster.directory / 'node-3.log').read_text().splitlines()[-1]}"


run_main("put_back_store_locks_out_the_last_stopped_node", main)
