#!/usr/bin/env python3
"""A table with rows is attached as a partition and detached while the mirror is stopped. Snapshots in between lack its rows.

A pushed source keeps the snapshot between the two statements. A refusal with 55000 passes.
--control inserts and deletes the same rows instead. --drop drops the partition, on a server that keeps no statistics.
"""

import argparse
import signal
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))
from cluster import encode_heartbeat, get_micros, require, run_main, wait_until
from fault_cluster import create_fault_cluster
from pgwire import SqlError
from postgres_source import Database, Server

QUERY = "SELECT id FROM t ORDER BY id"
SCHEMA = ("CREATE TABLE t (id int PRIMARY KEY) PARTITION BY RANGE (id)",
          "CREATE TABLE t_1 PARTITION OF t FOR VALUES FROM (0) TO (10)", "INSERT INTO t VALUES (1)",
          "CREATE TABLE t_2 (id int PRIMARY KEY)", "INSERT INTO t_2 VALUES (11), (12)",
          "CREATE TABLE t_3 PARTITION OF t FOR VALUES FROM (20) TO (30)",
          "CREATE TABLE marker (id int PRIMARY KEY)", "CREATE PUBLICATION mirror FOR TABLE t, marker")


def main() -> tuple[bool, str]:
    with create_fault_cluster() as cluster:
        server = Server(cluster.directory / "server", arguments.postgres_version)
        cluster.exit_stack.callback(server.remove_server)
        server.initialize_directory()
        server.append_settings(f"track_counts = {not arguments.drop}")
        server.start_server()
        database = Database(server, "postgres")
        database.execute_sql(*SCHEMA)
        cluster.memory = "1g"
        cluster.start_nodes(1)
        cluster.wait_for_sql(1)
        cluster.execute_sql(1, f"CREATE SOURCE shard_1 FROM POSTGRES '{database.format_url()}' PUBLICATION 'mirror'")
        wait_until(lambda: cluster.query_at(1, get_micros(), QUERY).rows == [("1",)], "table t is loaded")
        wait_until(lambda: cluster.query_at(1, get_micros(), "SELECT * FROM marker"), "table marker is loaded")
        cluster.execute_sql(1, "CREATE SOURCE pushed")
        ingest, stop_timestamp = cluster.open_ingest("pushed"), get_micros()
        ingest.send(encode_heartbeat(stop_timestamp))
        wait_until(lambda: cluster.query_at(1, stop_timestamp, QUERY), "the pushed source has a watermark")
        ingest.kill()
        cluster.kill_nodes(1, signal_number=signal.SIGTERM)

        database.execute_sql("INSERT INTO t VALUES (21), (22)" if arguments.control
                             else "ALTER TABLE t ATTACH PARTITION t_2 FOR VALUES FROM (10) TO (20)",
                             "INSERT INTO marker VALUES (1)")
        expected_rows, snapshot = database.execute_sql(QUERY), get_micros()
        removal = "DROP TABLE t_2" if arguments.drop else "ALTER TABLE t DETACH PARTITION t_2"
        database.execute_sql("DELETE FROM t_3" if arguments.control else removal, "INSERT INTO marker VALUES (2)")

        cluster.start_nodes(1)
        cluster.wait_for_sql(1)
        cluster.open_ingest("pushed").send(encode_heartbeat(snapshot))
        wait_until(lambda: cluster.query_at(1, snapshot, "SELECT id FROM marker").rows == [("1",)],
                   f"the mirror answers at {snapshot=}")
        try:
            result = cluster.query_at(1, snapshot, QUERY)
        except SqlError as error:
            require(error.sqlstate == "55000" and not arguments.control, str(error))
            return True, f"the query was refused: {error}"
        require(result.get_snapshot() == snapshot, f"expected {snapshot=}, got {result.get_snapshot()}")
        if result.rows == [("1",)] and not arguments.control:
            return False, f"the snapshot lacks the rows of the attached partition: {expected_rows=} actual_rows={result.rows}"
        return result.rows == expected_rows, f"{expected_rows=} actual_rows={result.rows}"


parser = argparse.ArgumentParser(description=__doc__)
parser.add_argument("--control", action="store_true", help="leave out the trigger")
parser.add_argument("--postgres-version", type=int, choices=(15, 18), default=18)
parser.add_argument("--drop", action="store_true", help="drop the partition instead of detaching it")
arguments = parser.parse_args()
run_main("transient_partition_is_missed", main)
