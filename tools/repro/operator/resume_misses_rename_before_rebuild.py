#!/usr/bin/env python3
"""After a backup, PostgreSQL renames a column, gives its name to a new one, and later replaces the table by a copy of itself.

After the restore and RESUME, the former column's view and grant must not read the new column. They may fail.
--case outage stops the node during those migrations instead, and --case running keeps it up. --control omits the replacement.
--exchange gives the name to an existing column instead, which leaves the same names.
"""

import argparse
import time

from procedures import erase_cluster, run_backup, run_restore

from cluster import get_micros, require, run_main, wait_until
from fault_cluster import create_fault_cluster
from postgres_source import Database, Server

parser = argparse.ArgumentParser(description=__doc__)
parser.add_argument("--case", choices=("restore", "outage", "running"), default="restore")
parser.add_argument("--exchange", action="store_true")
parser.add_argument("--control", action="store_true")
OPTIONS = parser.parse_args()
RENAME = ("ALTER TABLE person RENAME code TO old_code", "ALTER TABLE person ADD COLUMN code text", "UPDATE person SET code = 'secret'")
if OPTIONS.exchange:
    RENAME = (RENAME[0], "ALTER TABLE person RENAME city TO code", "ALTER TABLE person RENAME old_code TO city", RENAME[2])
REBUILD = ("CREATE TABLE copied (LIKE person INCLUDING ALL); INSERT INTO copied TABLE person; DROP TABLE person; ALTER TABLE copied RENAME TO person",)


def main() -> tuple[bool, str]:
    with create_fault_cluster() as cluster:
        cluster.start_cluster(node_count=1, source_count=0)
        server = Server(cluster.directory / "postgres", 18)
        cluster.exit_stack.callback(server.remove_server)
        server.initialize_directory()
        server.start_server()
        database = Database(server, "postgres")
        database.execute_sql("CREATE TABLE person (id int PRIMARY KEY, code text, city text)", "INSERT INTO person VALUES (1, 'public', 'Oslo')",
                             "CREATE TABLE control (id int PRIMARY KEY)", "CREATE PUBLICATION mirror FOR ALL TABLES")
        cluster.execute_sql(1, f"CREATE SOURCE shop FROM POSTGRES '{database.format_url()}' PUBLICATION 'mirror'")
        wait_until(lambda: cluster.query_at(1, get_micros(), "TABLE person").rows, "table person is loaded")
        cluster.execute_sql(1, "CREATE ROLE ana", "GRANT SELECT (id, code) ON person TO ana", "CREATE VIEW codes AS SELECT code FROM person")
        if OPTIONS.case == "restore":
            require(run_backup(cluster)[0] == 0, "the backup failed")
            erase_cluster(cluster)
        elif OPTIONS.case == "outage":
            cluster.kill_nodes(1)
        for statement in RENAME if OPTIONS.control else RENAME + REBUILD:
            database.execute_sql(statement)
            time.sleep(1)
        if OPTIONS.case == "restore":
            require(run_restore(cluster)[0] == 0, "the restore failed")
        if OPTIONS.case != "running":
            cluster.start_nodes(1)
            cluster.wait_until_ready(1)
        if OPTIONS.case == "restore":
            cluster.execute_sql(1, "ALTER SOURCE shop RESUME")
        wait_until(lambda: cluster.query_at(1, get_micros(), "TABLE control"), "the source is current")
        time.sleep(3)
        outcomes = {sql: cluster.describe_query(1, sql) for sql in ("SET ROLE ana; SELECT code FROM person", "TABLE codes")}
        has_leak = any("secret" in outcome for outcome in outcomes.values())
        return not has_leak, f"{has_leak=} {outcomes}"


run_main("resume_misses_rename_before_rebuild", main)
