#!/usr/bin/env python3
"""A node that stays paused through a put-back answers from its discarded catalog, between resuming and stopping.

The query is sent during the pause, so it is the first work of the resumed node. --finish discards a FINISH instead of a rename.
"""

import shutil
import signal
import sys
import time
from contextlib import suppress

from procedures import put_back_copy

from cluster import run_main
from fault_cluster import create_fault_cluster, poll_until, start_thread
from pgwire import SqlError

if "--finish" in sys.argv:
    STATEMENTS, QUERY = ["ALTER SOURCE {} FINISH FORCE"], "SELECT state FROM system.sources"
else:
    STATEMENTS = ["ALTER TABLE item RENAME TO discarded", "CREATE TABLE item (id int PRIMARY KEY)"]
    QUERY = "SELECT 'discarded'::regclass::text"


def main() -> tuple[bool, str]:
    with create_fault_cluster() as cluster:
        cluster.memory = "1g"
        source, = cluster.start_cluster()
        source.insert_rows(1000, 1000)
        source.ingest.kill()
        cluster.kill_nodes(1, 2, 3, signal_number=signal.SIGTERM)
        shutil.copytree(cluster.object_directory, cluster.directory / "copy")
        cluster.start_nodes(1, 2, 3)
        cluster.wait_until_ready(1, 2, 3)
        cluster.execute_sql(3, *(statement.format(source.name) for statement in STATEMENTS))
        connections = {query: cluster.open_connection(3) for query in (QUERY, "SELECT count(*) FROM item")}
        connections[QUERY].execute(QUERY)
        cluster.processes[3].send_signal(signal.SIGSTOP)
        cluster.kill_nodes(1, 2)
        for node_id in (1, 2):
            # Selects the store's history, like `admin adopt-store --history store`.
            (cluster.directory / f"node-{node_id}" / "catalog").unlink()
        put_back_copy(cluster)
        cluster.start_nodes(1, 2)
        answers = []

        def run_query(query: str) -> None:
            with suppress(SqlError, OSError, EOFError):
                answers.append((query, connections[query].execute(query).rows))

        threads = [start_thread(run_query, query) for query in connections]
        time.sleep(5)
        cluster.processes[3].send_signal(signal.SIGCONT)
        for thread in threads:
            thread.join()
        if answers:
            return False, f"the resumed node answered from its discarded catalog: {answers}"
        if not poll_until(lambda: cluster.processes[3].poll() is not None, 20):
            return False, "the resumed node runs with a discarded catalog"
        return True, "the resumed node stopped without an answer"


sys.argv.append("--in-place")
run_main("paused_node_answers_from_discarded_catalog", main)
