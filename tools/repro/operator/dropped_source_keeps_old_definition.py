#!/usr/bin/env python3
"""After DROP SOURCE of the only shard that has not migrated, the mirrored table must have the remaining shard's definition.

narrowed_types: numeric becomes integer, and timestamptz becomes timestamp.
renamed_table: the shard renames the table while it is staged, and then replaces the other.
--control replaces the source before the migration.
"""

import argparse
import time

from procedures import IS_CONTROL

from cluster import get_micros, require, run_main, wait_until
from fault_cluster import create_fault_cluster, poll_until
from postgres_source import Database, Server

MIGRATIONS_AND_QUERIES = {
    "narrowed_types": ("ALTER TABLE parcel ALTER weight TYPE integer, ALTER due_at TYPE timestamp",
                       "SET TimeZone = 'Asia/Tokyo'; SELECT weight / 2, due_at::date FROM parcel"),
    "renamed_table": ("ALTER TABLE parcel RENAME TO shipment", "SELECT id FROM shipment"),
}


def main() -> tuple[bool, str]:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--case", choices=MIGRATIONS_AND_QUERIES, default="narrowed_types")
    parser.add_argument("--control", action="store_true")
    case = parser.parse_args().case
    migration, query = MIGRATIONS_AND_QUERIES[case]
    with create_fault_cluster() as cluster:
        cluster.start_nodes(1)
        server = Server(cluster.directory / "server", 18)
        cluster.exit_stack.callback(server.remove_server)
        server.initialize_directory()
        server.start_server()
        cluster.wait_until_ready(1)
        east, west = Database(server, "east"), Database(server, "west")
        for database, is_staged in ((west, False), (east, case == "renamed_table")):
            Database(server, "postgres").execute_sql(f"CREATE DATABASE {database.name}")
            database.execute_sql("CREATE TABLE parcel (id int PRIMARY KEY, weight numeric, due_at timestamptz)",
                                 "INSERT INTO parcel VALUES (1, 7, '2027-01-01 20:00')", "CREATE PUBLICATION mirror FOR ALL TABLES")
            cluster.execute_sql(1, f"CREATE SOURCE {database.name} FROM POSTGRES '{database.format_url()}' PUBLICATION 'mirror' "
                                   f"WITH (staged = {is_staged})")
        wait_until(lambda: cluster.query_at(1, get_micros(), "SET snapshot_sources = 'east,west'; TABLE parcel"), "parcel is loaded")
        steps = [lambda: east.execute_sql(migration), lambda: cluster.execute_sql(1, "ALTER SOURCE east ACTIVATE", "DROP SOURCE west")]
        for step in reversed(steps) if IS_CONTROL else steps:
            step()
            time.sleep(4)
        expected = str(east.execute_sql(query))
        poll_until(lambda: cluster.describe_query(1, query) == expected, 10)
        actual = cluster.describe_query(1, query)
        cluster.execute_sql(1, "ALTER SOURCE east RELOAD")
        time.sleep(4)
        require(actual == expected, f"{query}: {expected=} {actual=} after_reload={cluster.describe_query(1, query)}")
        return True, actual


run_main("dropped_source_keeps_old_definition", main)
