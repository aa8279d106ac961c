#!/usr/bin/env python3
"""Upgrades from 0.3.0 in the middle of migrations of two PostgreSQL shards, with one table for each case and step.

Once the migrations end, each table and view must equal the shards. --control runs the release under test from the start.
"""

import argparse
import signal
import time

from procedures import get_earlier_launcher

from cluster import LAUNCHER, get_micros, run_main, wait_until
from fault_cluster import FaultCluster, create_fault_cluster, log_event, poll_until
from pgwire import SqlError
from postgres_source import Database, Server

MIGRATIONS = {
    "added_column": ["ALTER TABLE {0} ADD c int DEFAULT {1}"],
    "dropped_column": ["ALTER TABLE {0} DROP b"],
    "replaced_column": ["ALTER TABLE {0} DROP b", "ALTER TABLE {0} ADD b int"],
    "renamed_column": ["ALTER TABLE {0} RENAME a TO c"],
    "swapped_columns": ["ALTER TABLE {0} RENAME a TO c", "ALTER TABLE {0} RENAME b TO a", "ALTER TABLE {0} RENAME c TO b"],
    "reused_column_name": ["ALTER TABLE {0} RENAME a TO c", "ALTER TABLE {0} ADD a int", "UPDATE {0} SET a = 30"],
    "backfill": ["ALTER TABLE {0} ADD c bigint", "UPDATE {0} SET c = b * 2", "ALTER TABLE {0} DROP b; ALTER TABLE {0} RENAME c TO b"],
    "retyped_column": ["ALTER TABLE {0} ALTER b TYPE text"],
    "changed_key": ["ALTER TABLE {0} DROP CONSTRAINT {0}_pkey, ADD PRIMARY KEY (id, a)"],
    "renamed_table": ["ALTER TABLE {0} RENAME TO {0}_archive"],
    "reused_table_name": ["ALTER TABLE {0} RENAME TO {0}_archive", "CREATE TABLE {0} (id int PRIMARY KEY, a int, b int)", "INSERT INTO {0} VALUES (2, 11, 21)"],
}
# The columns that docs/definitions.md promises to keep readable in a view that is older than the migration.
VIEW_COLUMNS = {"added_column": "id, b", "dropped_column": "id, a", "backfill": "id, b", "retyped_column": "id, b", "changed_key": "id, b"}
parser = argparse.ArgumentParser(description=__doc__)
parser.add_argument("--case", nargs="+", choices=MIGRATIONS, default=list(MIGRATIONS))
parser.add_argument("--control", action="store_true")
OPTIONS = parser.parse_args()
Step = tuple[Database, str]


def find_mismatches(cluster: FaultCluster, shards: list[Database], views: dict[str, str]) -> list[str]:
    tables = shards[0].execute_sql("SELECT tablename FROM pg_tables WHERE schemaname = 'public'")
    mismatches, timestamp = [], get_micros()
    for name, query in ({name: f"TABLE {name}" for name, in tables} | views).items():
        expected_rows = sorted(row for shard in shards for row in shard.execute_sql(f"SELECT to_jsonb(t) FROM ({query}) t"))
        try:
            if (rows := sorted(cluster.query_at(1, timestamp, f"SELECT to_jsonb(t) FROM {name} t").rows)) != expected_rows:
                mismatches.append(f"{name} has {rows=} and {expected_rows=}")
        except SqlError as error:
            mismatches.append(f"{name} fails with {error}")
    return mismatches


def run_steps(cluster: FaultCluster, step_lists: list[list[Step]]) -> None:
    for index in range(max(map(len, step_lists))):
        for steps in step_lists:
            for shard, statement in steps[index:index + 1]:
                shard.execute_sql(statement)
        # A connector of release 0.3.0 notices DDL late.
        time.sleep(3)
        wait_until(lambda: cluster.query_at(1, get_micros()), "the mirror has read the DDL")


def main() -> tuple[bool, str]:
    with create_fault_cluster() as cluster:
        cluster.launcher = LAUNCHER if OPTIONS.control else get_earlier_launcher("LIVEMIRROR_0_3_0")
        cluster.start_cluster(node_count=1, source_count=0)
        server = Server(cluster.directory / "server", 18)
        cluster.exit_stack.callback(server.remove_server)
        server.initialize_directory()
        server.start_server()
        shards = [Database(server, name) for name in ("east", "west")]
        tables = [(f"{case}_{step_count}", case, step_count) for case in OPTIONS.case for step_count in range(2 * len(MIGRATIONS[case]) + 1)]
        for shard in shards:
            Database(server, "postgres").execute_sql(f"CREATE DATABASE {shard.name}")
            shard.execute_sql(*(f"CREATE TABLE {name} (id int PRIMARY KEY, a int, b int); INSERT INTO {name} VALUES (1, 10, 20)"
                                for name, *_ in tables), "CREATE PUBLICATION mirror FOR ALL TABLES")
            cluster.execute_sql(1, f"CREATE SOURCE {shard.name} FROM POSTGRES '{shard.format_url()}' PUBLICATION 'mirror' WITH (heartbeat_interval_ms = 100)")
        views = {f"{name}_view": f"SELECT {VIEW_COLUMNS[case]} FROM {name}" for name, case, _ in tables if case in VIEW_COLUMNS}
        for name, query in views.items():
            cluster.execute_sql(1, f"CREATE VIEW {name} AS {query}")
        wait_until(lambda: not find_mismatches(cluster, shards, views), "the tables are loaded", 120)
        steps = {name: [(shard, statement.format(name, 5 + index)) for index, shard in enumerate(shards) for statement in MIGRATIONS[case]]
                 for name, case, _ in tables}
        run_steps(cluster, [steps[name][:step_count] for name, _, step_count in tables])
        cluster.kill_nodes(1, signal_number=signal.SIGTERM)
        cluster.launcher = LAUNCHER
        cluster.start_nodes(1)
        wait_until(lambda: cluster.query_at(1, get_micros()), "the upgraded node answers", 90)
        run_steps(cluster, [steps[name][step_count:] for name, _, step_count in tables])
        poll_until(lambda: not find_mismatches(cluster, shards, views), 20)
        log_event(cluster.describe_sources(1))
        for mismatch in (mismatches := find_mismatches(cluster, shards, views)):
            log_event(mismatch)
        return not mismatches, f"mismatch_count={len(mismatches)} {mismatches[:1]}"


run_main("upgrade_during_shard_migrations", main)
