#!/usr/bin/env python3
"""Puts back a copy of the object store from before a PostgreSQL source's migrations, recovers, and runs RESUME.

The catalog has the migrations, and the connector's state has not. Each table and view must then equal the source, and a role keeps its
grants. --control makes the copy after the migrations.
"""

import argparse
import shutil
import signal
import time

from procedures import get_http_address, run_command

from cluster import get_micros, require, run_main, wait_until
from fault_cluster import FaultCluster, create_fault_cluster, log_event, poll_until
from pgwire import SqlError
from postgres_source import Database, Server

MIGRATIONS = {
    "added_column": ["ALTER TABLE {0} ADD c int DEFAULT 5"],
    "dropped_column": ["ALTER TABLE {0} DROP b"],
    "renamed_column": ["ALTER TABLE {0} RENAME a TO c"],
    "swapped_columns": ["ALTER TABLE {0} RENAME a TO c", "ALTER TABLE {0} RENAME b TO a", "ALTER TABLE {0} RENAME c TO b"],
    "reused_column_name": ["ALTER TABLE {0} RENAME a TO c", "ALTER TABLE {0} ADD a int", "UPDATE {0} SET a = 30"],
    "backfill": ["ALTER TABLE {0} ADD c bigint", "UPDATE {0} SET c = b * 2", "ALTER TABLE {0} DROP b; ALTER TABLE {0} RENAME c TO b"],
    "retyped_column": ["ALTER TABLE {0} ALTER b TYPE text"],
    "renamed_table": ["ALTER TABLE {0} RENAME TO {0}_archive"],
    "reused_table_name": ["ALTER TABLE {0} RENAME TO {0}_archive", "CREATE TABLE {0} (id int PRIMARY KEY, a int, b int)", "INSERT INTO {0} VALUES (2, 11, 21)"],
    "added_table": ["CREATE TABLE {0}_copy (id int PRIMARY KEY)", "INSERT INTO {0}_copy VALUES (2)"],
}
parser = argparse.ArgumentParser(description=__doc__)
parser.add_argument("--case", nargs="+", choices=MIGRATIONS, default=list(MIGRATIONS))
parser.add_argument("--control", action="store_true")
OPTIONS = parser.parse_args()


def find_mismatches(cluster: FaultCluster, database: Database) -> list[str]:
    mismatches, timestamp = [], get_micros()
    for name, in database.execute_sql("SELECT relname FROM pg_class WHERE relnamespace = 'public'::regnamespace AND relkind IN ('r', 'v')"):
        sql = f"SELECT to_jsonb(t) FROM {name} t"
        expected_rows = database.execute_sql(sql)
        try:
            if (rows := cluster.query_at(1, timestamp, "SET ROLE analyst; " * name.endswith("_view") + sql).rows) != expected_rows:
                mismatches.append(f"{name} has {rows=} and {expected_rows=}")
        except SqlError as error:
            mismatches.append(f"{name} fails with {error}")
    return mismatches


def copy_store(cluster: FaultCluster) -> None:
    time.sleep(5)
    cluster.processes[1].send_signal(signal.SIGSTOP)
    time.sleep(0.2)
    shutil.copytree(cluster.object_directory, cluster.directory / "copy")
    cluster.processes[1].send_signal(signal.SIGCONT)


def main() -> tuple[bool, str]:
    with create_fault_cluster() as cluster:
        cluster.extra_config = ["checkpoint_interval_seconds = 2"]
        cluster.start_cluster(node_count=1, source_count=0)
        server = Server(cluster.directory / "server", 18)
        cluster.exit_stack.callback(server.remove_server)
        server.initialize_directory()
        server.start_server()
        database = Database(server, "postgres")
        views = [f"CREATE VIEW {case}_view AS SELECT id, a FROM {case}" for case in OPTIONS.case]
        database.execute_sql(*(f"CREATE TABLE {case} (id int PRIMARY KEY, a int, b int); INSERT INTO {case} VALUES (1, 10, 20)"
                               for case in OPTIONS.case), *views, "CREATE PUBLICATION mirror FOR ALL TABLES")
        cluster.execute_sql(1, f"CREATE SOURCE shop FROM POSTGRES '{database.format_url()}' PUBLICATION 'mirror'", *views,
                            "CREATE ROLE analyst", "GRANT SELECT ON ALL TABLES IN SCHEMA public TO analyst")
        wait_until(lambda: not find_mismatches(cluster, database), "the tables are loaded")
        if not OPTIONS.control:
            copy_store(cluster)
        for case in OPTIONS.case:
            for statement in MIGRATIONS[case]:
                database.execute_sql(statement.format(case))
                wait_until(lambda: cluster.query_at(1, get_micros() + 300_000), "the mirror has read the DDL")
        require(poll_until(lambda: not find_mismatches(cluster, database), 30), f"before the put-back: {find_mismatches(cluster, database)}")
        copy_store(cluster) if OPTIONS.control else time.sleep(5)
        cluster.kill_nodes(1, signal_number=signal.SIGTERM)
        cluster.object_directory = cluster.directory / "copy"
        cluster.start_nodes(1)
        cluster.wait_for_sql(1)
        require(run_command("admin", "recover", "--from-checkpoint", "--server", get_http_address(cluster, 1))[0] == 0, "admin recover failed")
        cluster.execute_sql(1, "ALTER SOURCE shop RESUME")
        require(poll_until(lambda: cluster.query_at(1, get_micros()), 40), f"the snapshot does not advance: {cluster.describe_sources(1)}")
        poll_until(lambda: not find_mismatches(cluster, database), 20)
        log_event(cluster.describe_sources(1))
        for mismatch in (mismatches := find_mismatches(cluster, database)):
            log_event(mismatch)
        return not mismatches, f"mismatch_count={len(mismatches)} {mismatches[:1]}"


run_main("put_back_after_source_migrations", main)
