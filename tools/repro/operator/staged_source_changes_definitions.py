#!/usr/bin/env python3
"""A staged source that is never activated must affect no answer and no grant, before or after DROP SOURCE (P41).

Each case has its own table. --control runs the same DDL in a database that is no source.
"""

import argparse
import time
from typing import NamedTuple

from procedures import IS_CONTROL

from cluster import get_micros, require, run_main, wait_until
from fault_cluster import create_fault_cluster, log_event
from postgres_source import Database, Server


class Case(NamedTuple):
    mirror_ddl: str
    staged_ddl: str
    active_ddl: str
    query: str
    expected_value: str


CASES = {
    "table_type": Case("", "CREATE TABLE {t}_new (id int PRIMARY KEY, due_at timestamptz)",
                       "CREATE TABLE {t}_new (id int PRIMARY KEY, due_at timestamp); INSERT INTO {t}_new VALUES (1, '2027-01-01 20:00')",
                       "SET TimeZone = 'Asia/Tokyo'; SELECT due_at::date FROM {t}_new", "2027-01-01"),
    "column_grant": Case("GRANT SELECT (name) ON {t} TO analyst", "ALTER TABLE {t} DROP name; ALTER TABLE {t} RENAME note TO name", "",
                         "SET ROLE analyst; SELECT name FROM {t}", "name 1"),
    "table_grant": Case("GRANT SELECT ON {t} TO analyst", "DROP TABLE {t}; ALTER TABLE {t}_copy RENAME TO {t}", "",
                        "SET ROLE analyst; SELECT name FROM {t}", "name 1"),
    "renamed_table": Case("CREATE VIEW {t}_view AS SELECT name FROM {t}", "CREATE TABLE {t}_new (LIKE {t} INCLUDING ALL)",
                          "ALTER TABLE {t} RENAME TO {t}_new", "TABLE {t}_view", "name 1"),
}


def main() -> tuple[bool, str]:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--case", choices=CASES, action="append")
    parser.add_argument("--control", action="store_true")
    cases = {name: Case(*(text.format(t=name) for text in CASES[name])) for name in parser.parse_args().case or CASES}
    with create_fault_cluster() as cluster:
        cluster.start_nodes(1)
        server = Server(cluster.directory / "server", 18)
        cluster.exit_stack.callback(server.remove_server)
        server.initialize_directory()
        server.start_server()
        cluster.wait_until_ready(1)
        active, trial = Database(server, "active"), Database(server, "trial")
        for database in (active, trial):
            Database(server, "postgres").execute_sql(f"CREATE DATABASE {database.name}")
            database.execute_sql("CREATE PUBLICATION mirror FOR ALL TABLES", *(
                f"CREATE TABLE {table} (id int PRIMARY KEY, name text, note text); INSERT INTO {table} VALUES (1, 'name 1')"
                for name in cases for table in (name, f"{name}_copy")))
            if database is active or not IS_CONTROL:
                cluster.execute_sql(1, f"CREATE SOURCE {database.name} FROM POSTGRES '{database.format_url()}' "
                                       f"PUBLICATION 'mirror' WITH (staged = {database is trial})")

        def wait_for_loads() -> None:
            time.sleep(3)
            wait_until(lambda: not cluster.execute_sql(1, "SELECT 1 FROM system.sources WHERE state = 'loading'").rows, "loads end")

        def list_differences(stage: str) -> list[str]:
            wait_for_loads()
            return [f"{name} {stage}: expected={case.expected_value} {actual=}" for name, case in cases.items()
                    if (actual := cluster.describe_query(1, f"SET min_snapshot_timestamp = '{get_micros()}'; {case.query}"))
                    != str([(case.expected_value,)])]

        wait_for_loads()
        cluster.execute_sql(1, "CREATE USER analyst", *(case.mirror_ddl for case in cases.values()))
        trial.execute_sql(*(case.staged_ddl for case in cases.values()))
        wait_for_loads()
        active.execute_sql(*(case.active_ddl for case in cases.values()))
        differences = list_differences("while staged")
        cluster.execute_sql(1, "DROP SOURCE IF EXISTS trial")
        differences += list_differences("after DROP SOURCE")
        for difference in differences:
            log_event(difference)
        require(not differences, " | ".join(differences))
        return True, "no answer or grant has changed"


run_main("staged_source_changes_definitions", main)
