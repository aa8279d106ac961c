#!/usr/bin/env python3
"""A source is replaced by a database that has renamed a table and a column. Their views must be right or fail.

By default the source is dropped and created again. --staged activates another one, and --switch runs CONNECTION ... RELOAD.
--control renames nothing, and --reuse-name gives the renamed column's name to another column.
"""

import sys

from procedures import IS_CONTROL

from cluster import require, run_main, wait_until
from pgwire import SqlError
from postgres_source import create_postgres_context

CREATE_TABLES = ("CREATE TABLE emp (id int PRIMARY KEY, name text); INSERT INTO emp VALUES (1, 'a');"
                 "CREATE TABLE item (id int PRIMARY KEY, price int); INSERT INTO item VALUES (1, 1)")
MIGRATION = () if IS_CONTROL else ("ALTER TABLE emp RENAME TO employee", "ALTER TABLE item RENAME price TO cost")
if MIGRATION and "--reuse-name" in sys.argv:
    MIGRATION += ("ALTER TABLE item ADD price int DEFAULT 7",)


def main() -> tuple[bool, str]:
    with create_postgres_context() as context:
        cluster = context.cluster
        context.mirror_database(CREATE_TABLES)
        cluster.execute("CREATE VIEW headcount AS SELECT count(*) FROM emp", "CREATE VIEW revenue AS SELECT sum(price) FROM item")
        database = context.create_database(CREATE_TABLES, *MIGRATION)
        if "--switch" in sys.argv:
            cluster.execute(f"ALTER SOURCE shard_1 CONNECTION '{database.format_url()}' RELOAD")
        elif "--staged" in sys.argv:
            context.create_source(database, options="WITH (staged = true)")
            if MIGRATION and "--reuse-name" in sys.argv:
                status_query = "SELECT 1 FROM system.sources WHERE error LIKE '%\"price\"%RELOAD TABLE%'"
                wait_until(lambda: cluster.execute(status_query).rows, "shard_2 reports the reused name")
                try:
                    cluster.execute("DROP SOURCE shard_1; ALTER SOURCE shard_2 ACTIVATE")
                except SqlError as error:
                    return error.sqlstate == "55000" and "RELOAD TABLE" in str(error), str(error)
                return False, "shard_2 was activated"
            wait_until(lambda: cluster.execute("DROP SOURCE shard_1; ALTER SOURCE shard_2 ACTIVATE"), "shard_2 is activated")
        else:
            cluster.execute("DROP SOURCE shard_1")
            context.create_source(database)
        context.query_mirror("SELECT price FROM emp, item" if IS_CONTROL else "SELECT cost FROM employee, item")
        results = {}
        for view in ("headcount", "revenue"):
            try:
                results[view] = cluster.execute(f"TABLE {view}").rows[0][0]
            except SqlError as error:
                results[view] = error.sqlstate
        require(set(results.values()) <= ({"1"} if IS_CONTROL else {"1", "55000"}), f"{results=}")
        return True, f"{results=}"


run_main("next_source_has_other_names", main)
