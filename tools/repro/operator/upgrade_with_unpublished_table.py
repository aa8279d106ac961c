#!/usr/bin/env python3
"""`source compare` must list a shard's unpublished table on a cluster of release 0.4.0. After the upgrade, it must fail until it is excluded."""

import os
import signal
import subprocess

import procedures  # noqa: F401 (adds lib/ to the module path)

from cluster import LAUNCHER, require, run_main, wait_until
from fault_cluster import SQL_OFFSET, create_fault_cluster
from postgres_source import Database, Server

COUNT_QUERY = "SELECT count(*) FROM refund"
EXCLUSION = "ALTER SOURCE west SET (excluded_tables = 'refund')"


def main() -> tuple[bool, str]:
    with create_fault_cluster() as cluster:
        cluster.launcher = os.environ["LIVEMIRROR_0_4_0"]
        cluster.start_nodes(1, 2, 3)
        server = Server(cluster.directory / "server", 18)
        cluster.exit_stack.callback(server.remove_server)
        server.initialize_directory()
        server.start_server()
        cluster.wait_until_ready(1, 2, 3)
        east, west = Database(server, "east"), Database(server, "west")
        for database, table_names in ((east, "depot, refund"), (west, "depot")):
            Database(server, "postgres").execute_sql(f"CREATE DATABASE {database.name}")
            database.execute_sql("CREATE TABLE depot (id int PRIMARY KEY)", "CREATE TABLE refund (id int PRIMARY KEY)",
                                 "INSERT INTO refund VALUES (1)", f"CREATE PUBLICATION mirror FOR TABLE {table_names}")
            cluster.execute_sql(1, f"CREATE SOURCE {database.name} FROM POSTGRES '{database.format_url()}' PUBLICATION 'mirror'")
        wait_until(lambda: cluster.describe_query(1, COUNT_QUERY + " LEFT JOIN depot USING (id)") == "[('1',)]", "the tables are loaded")

        def compare_west() -> subprocess.CompletedProcess[str]:
            return subprocess.run([LAUNCHER, "source", "compare", "--source", "west", "--publication", "mirror",
                                   "--port", str(cluster.get_port(1, SQL_OFFSET)), west.format_url()],
                                  capture_output=True, text=True, timeout=120)

        result = compare_west()
        require(result.returncode == 1 and '"refund": not published' in result.stdout, f"refund must be listed: {result}")
        for node_id in (1, 2, 3):
            cluster.kill_nodes(node_id, signal_number=signal.SIGTERM)
            cluster.launcher = LAUNCHER
            cluster.start_nodes(node_id)
            cluster.wait_until_ready(node_id)
            if node_id < 3:
                refusal = cluster.describe_query(1, EXCLUSION)
                require("feature level 3" in refusal, f"an exclusion must be refused beside a node of 0.4.0: {refusal=}")
                wait_until(lambda: cluster.describe_query(3, COUNT_QUERY) == "[('1',)]", "the node of 0.4.0 answers")
        wait_until(lambda: "does not publish" in cluster.describe_query(1, COUNT_QUERY), "refund fails")
        cluster.execute_sql(1, EXCLUSION)
        wait_until(lambda: cluster.describe_query(1, COUNT_QUERY) == "[('1',)]", "refund is readable")
        result = compare_west()
        require(result.returncode == 0, f"an excluded table must not be a difference: {result}")
        return True, "refund was listed, refused and excluded"


run_main("upgrade_with_unpublished_table", main)
