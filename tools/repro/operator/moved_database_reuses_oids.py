#!/usr/bin/env python3
"""A database moves by pg_dump, which gives its OIDs and column numbers to other objects. Views and grants must keep their meaning.

column_number: both servers come from one machine image, and so have one system identifier. --control runs initdb for each.
enum_label: an enum's value was renamed before the move, and another is added after it. --control renames none.
"""

import argparse
import subprocess
import time

from procedures import IS_CONTROL

from cluster import get_micros, require, run_main, wait_until
from fault_cluster import FaultCluster, create_fault_cluster, log_event
from postgres_source import BINARY_DIRECTORIES, Database, Server

# In the dump, iban gets the number that name had.
SCHEMA = ["CREATE TYPE status AS ENUM ('active', 'fired')",
          "CREATE TABLE employee (id int PRIMARY KEY, status status, fax text, name text, iban text)",
          "ALTER TABLE employee DROP fax", "CREATE PUBLICATION mirror FOR ALL TABLES",
          "INSERT INTO employee VALUES (1, 'active', 'name 1', 'iban 1'), (2, 'fired', 'name 2', 'iban 2')"]
DEFINITIONS = ["CREATE VIEW former_employee AS SELECT id, name FROM employee WHERE status = 'fired'", "CREATE USER analyst",
               "GRANT SELECT (id, name) ON employee TO analyst"]
QUERIES = ["SELECT * FROM former_employee", "SET ROLE analyst; SELECT name FROM employee WHERE id = 1",
           "SET ROLE analyst; SELECT iban FROM employee WHERE id = 1"]


def wait_for_table(cluster: FaultCluster) -> None:
    time.sleep(3)
    wait_until(lambda: cluster.query_at(1, get_micros(), "SELECT * FROM employee"), "employee is loaded")


def main() -> tuple[bool, str]:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--case", choices=["column_number", "enum_label"], default="column_number")
    parser.add_argument("--control", action="store_true")
    case = parser.parse_args().case
    with create_fault_cluster() as cluster:
        cluster.start_nodes(1)
        old_server, new_server = (Server(cluster.directory / name, 18) for name in ("old_server", "new_server"))
        old_server.initialize_directory()
        if case == "column_number" and not IS_CONTROL:
            subprocess.run(["cp", "-aT", old_server.directory, new_server.directory], check=True)
        else:
            new_server.initialize_directory()
        for server in (old_server, new_server):
            cluster.exit_stack.callback(server.remove_server)
            server.start_server()
            Database(server, "postgres").execute_sql("CREATE DATABASE shop")
        old_database, new_database = Database(old_server, "shop"), Database(new_server, "shop")
        old_database.execute_sql(*SCHEMA)
        if case == "enum_label":
            # In the dump, 'active' gets the OID that 'fired' had.
            old_database.execute_sql("ALTER TYPE status ADD VALUE 'hired' BEFORE 'active'")
        cluster.wait_until_ready(1)
        cluster.execute_sql(1, f"CREATE SOURCE shop FROM POSTGRES '{old_database.format_url()}' PUBLICATION 'mirror'")
        wait_for_table(cluster)
        cluster.execute_sql(1, *DEFINITIONS)
        if case == "enum_label" and not IS_CONTROL:
            old_database.execute_sql("ALTER TYPE status RENAME VALUE 'fired' TO 'dismissed'")
            wait_for_table(cluster)
        expected = {sql: cluster.describe_query(1, sql) for sql in QUERIES}
        log_event(f"before the move: {expected}")

        dump = subprocess.check_output([f"{BINARY_DIRECTORIES[18]}/pg_dump", old_database.format_url()])
        subprocess.check_output([f"{BINARY_DIRECTORIES[18]}/psql", "-v", "ON_ERROR_STOP=1", new_database.format_url()], input=dump)
        cluster.execute_sql(1, f"ALTER SOURCE shop CONNECTION '{new_database.format_url()}' RELOAD")
        wait_for_table(cluster)
        cluster.execute_sql(1, "ALTER SOURCE shop CONFIRM ALL TABLES")
        if case == "enum_label":
            new_database.execute_sql("ALTER TYPE status ADD VALUE 'retired'")
            wait_for_table(cluster)
        differences = [f"{sql}: expected={expected[sql]} {actual=}" for sql in QUERIES
                       if (actual := cluster.describe_query(1, sql)) != expected[sql]]
        require(not differences, " | ".join(differences))
        return True, "the view and the grants are unchanged"


run_main("moved_database_reuses_oids", main)
