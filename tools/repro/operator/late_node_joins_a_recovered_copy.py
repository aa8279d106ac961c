#!/usr/bin/env python3
"""A node that alone has created a table starts after the documented steps for putting back a copy of the store, and more DDL.

It must join after `admin adopt-store`, and its repeated table must accept rows. --in-place keeps the store's inodes, as a file system's rollback does.
--conflict creates a table on the copy too. --control starts all nodes at once.
"""

import shutil
import signal
import sys
import time

from procedures import IS_CONTROL, adopt_store, put_back_copy

from cluster import encode_heartbeat, encode_transaction, get_micros, require, run_main, wait_until
from fault_cluster import create_fault_cluster, create_insert

LATE_DDL = ("CREATE TABLE late (id int PRIMARY KEY); CREATE VIEW late_view AS SELECT id FROM late; "
            "CREATE ROLE reader; GRANT SELECT ON late_view TO reader")


def main() -> tuple[bool, str]:
    with create_fault_cluster() as cluster:
        cluster.memory, cluster.extra_config = "1g", ["checkpoint_interval_seconds = 2"]
        sources = cluster.start_cluster(source_count=2)
        for round_index in range(2):
            for source in sources:
                source.insert_rows(1000, 1000)
            time.sleep(6)
            if round_index == 0:
                shutil.copytree(cluster.object_directory, cluster.directory / "copy")
                cluster.execute_sql(1, "CREATE ROLE shared")
        for source in sources:
            source.ingest.kill()
        cluster.kill_nodes(1, 2, signal_number=signal.SIGTERM)
        cluster.execute_sql(3, LATE_DDL)
        cluster.kill_nodes(3, signal_number=signal.SIGTERM)
        put_back_copy(cluster)
        node_ids = (1, 2, 3) if IS_CONTROL else (1, 2)
        cluster.start_nodes(*node_ids)
        cluster.wait_for_sql(*node_ids)
        require(cluster.run_admin(1, "recover", "--from-checkpoint")
                or cluster.run_admin(1, "recover", "--from-checkpoint", "--lost-nodes", "3"), "admin recover failed")
        for source in sources:
            source.restart_sender(1)
            source.start_stream(2, 0.1)
        cluster.require_exact_result(1, 2)
        cluster.execute_sql(1, "CREATE ROLE other")
        if not IS_CONTROL:
            if "--conflict" in sys.argv:
                cluster.execute_sql(1, "CREATE TABLE late (name text PRIMARY KEY)")
            cluster.start_nodes(3)
            adopt_store(cluster, 3, '"late_view" is only on this node')
            cluster.execute_sql(1, "DROP TABLE IF EXISTS late", LATE_DDL)
            for source in sources:
                source.restart_sender(1)
                source.start_stream(2, 0.1)
        wait_until(lambda: cluster.processes[3].poll() is not None or cluster.is_ready(3), "node 3 is ready or exits", 90)
        require(cluster.processes[3].poll() is None, (cluster.directory / "node-3.log").read_text().splitlines()[-1])
        require(cluster.run_admin(1, "recover"), "the second admin recover failed")
        cluster.execute_sql(1, "CREATE SOURCE writer")
        if "--conflict" in sys.argv and not IS_CONTROL:
            cluster.execute_sql(1, "ALTER TABLE late SET SOURCE writer MIGRATED AT SEQUENCE 1")
        timestamp = get_micros()
        cluster.open_ingest("writer").send(encode_transaction(1, timestamp, [create_insert("late", id=7)]) + encode_heartbeat(timestamp))
        query = "SELECT id, has_table_privilege('reader', 'late_view', 'SELECT'), has_table_privilege('other', 'late_view', 'SELECT') FROM late_view"
        for node_id in (1, 2, 3):
            wait_until(lambda: cluster.query_at(node_id, timestamp, query).rows == [("7", "t", "f")], f"{node_id=} reads late_view")
        cluster.execute_sql(1, "DROP SOURCE writer")
        cluster.require_exact_result(1, 2, 3)
        return True, "node 3 has joined with its definitions"


run_main("late_node_joins_a_recovered_copy", main)
