#!/usr/bin/env python3
"""A shard moves to a database whose publication lacks a table. After CONNECTION ... RELOAD, that table must fail or be complete.

--resume unpublishes the table after a backup, and runs RESUME in the restored cluster. --control keeps the table published.
"""

import sys
import time

from procedures import IS_CONTROL, erase_cluster, run_backup, run_restore

from cluster import get_micros, require, run_main, wait_until
from fault_cluster import create_fault_cluster
from postgres_source import Database, Server

COUNT_QUERY = "SELECT _source, count(*) FROM parcel GROUP BY 1 ORDER BY 1"


def main() -> tuple[bool, str]:
    with create_fault_cluster() as cluster:
        cluster.start_nodes(1)
        server = Server(cluster.directory / "server", 18)
        cluster.exit_stack.callback(server.remove_server)
        server.initialize_directory()
        server.start_server()
        east, west, moved_west = (Database(server, name) for name in ("east", "west", "moved_west"))
        for database in (east, west, moved_west):
            Database(server, "postgres").execute_sql(f"CREATE DATABASE {database.name}")
            database.execute_sql("CREATE TABLE depot (id int PRIMARY KEY)", "CREATE TABLE parcel (id int PRIMARY KEY)",
                                 "INSERT INTO parcel SELECT generate_series(1, 100)", "CREATE PUBLICATION mirror FOR TABLE depot, parcel")
        cluster.wait_until_ready(1)
        for database in (east, west):
            cluster.execute_sql(1, f"CREATE SOURCE {database.name} FROM POSTGRES '{database.format_url()}' PUBLICATION 'mirror'")
        expected = str([("east", "100"), ("west", "100")])
        wait_until(lambda: cluster.describe_query(1, COUNT_QUERY) == expected, "parcel is loaded")

        statement = f"ALTER SOURCE west CONNECTION '{moved_west.format_url()}' RELOAD"
        if "--resume" in sys.argv:
            require(run_backup(cluster)[0] == 0, "the backup failed")
            erase_cluster(cluster)
            require(run_restore(cluster)[0] == 0, "the restore failed")
            cluster.start_nodes(1)
            cluster.wait_until_ready(1)
            moved_west, statement = west, "ALTER SOURCE east RESUME; ALTER SOURCE west RESUME"
        if not IS_CONTROL:
            moved_west.execute_sql("ALTER PUBLICATION mirror DROP TABLE parcel")
        cluster.execute_sql(1, statement)
        time.sleep(3)
        wait_until(lambda: cluster.query_at(1, get_micros(), "TABLE depot"), "depot is reloaded")
        actual = cluster.describe_query(1, COUNT_QUERY)
        require(actual == expected or "55000" in actual, f"{expected=} {actual=} system.sources={cluster.describe_sources(1)}")
        return True, actual


run_main("reload_empties_unpublished_table", main)
