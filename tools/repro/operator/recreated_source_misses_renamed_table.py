#!/usr/bin/env python3
"""The only source is dropped and created again. A table that the operator has renamed must get its rows again, or fail.

Its dropped column must stay out. --control does not rename the table.
"""

import time

from procedures import IS_CONTROL

from cluster import require, run_main, wait_until
from fault_cluster import create_fault_cluster
from postgres_source import Database, Server


def main() -> tuple[bool, str]:
    with create_fault_cluster() as cluster:
        cluster.start_nodes(1)
        server = Server(cluster.directory / "server", 18)
        cluster.exit_stack.callback(server.remove_server)
        server.initialize_directory()
        server.start_server()
        database = Database(server, "postgres")
        database.execute_sql("CREATE TABLE emp (id int PRIMARY KEY, name text, iban text)",
                             "INSERT INTO emp VALUES (1, 'name 1', 'iban 1')", "CREATE PUBLICATION mirror FOR ALL TABLES")
        cluster.wait_until_ready(1)

        def create_source() -> None:
            cluster.execute_sql(1, f"CREATE SOURCE shop FROM POSTGRES '{database.format_url()}' PUBLICATION 'mirror'")
            time.sleep(2)
            wait_until(lambda: cluster.get_source_column(1, "shop", "state") == "active", "the source is loaded")

        create_source()
        cluster.execute_sql(1, "ALTER TABLE emp DROP COLUMN iban")
        if not IS_CONTROL:
            cluster.execute_sql(1, "ALTER TABLE emp RENAME TO employee")
        cluster.execute_sql(1, f"CREATE VIEW headcount AS SELECT count(*) FROM {'emp' if IS_CONTROL else 'employee'}", "DROP SOURCE shop")
        create_source()
        headcount, ibans = (cluster.describe_query(1, sql) for sql in ("TABLE headcount", "SELECT iban FROM emp"))
        require((headcount == "[('1',)]" or "55000" in headcount) and "iban 1" not in ibans, f"{headcount=} {ibans=}")
        return True, f"{headcount=} {ibans=}"


run_main("recreated_source_misses_renamed_table", main)
