#!/usr/bin/env python3
"""Views that 0.2.0 created on an enum, which it mirrored as text, must answer as PostgreSQL does after the upgrade, or fail.

A view that fails must be replaceable. Needs LIVEMIRROR_0_2_0.
"""

import signal

from procedures import get_earlier_launcher

from cluster import LAUNCHER, get_micros, require, run_main, wait_until
from fault_cluster import create_fault_cluster, log_event
from pgwire import SqlError
from postgres_source import Database, Server

QUERIES = {
    "plain": "SELECT status FROM e ORDER BY id",
    "ordered": "SELECT id FROM e ORDER BY status",
    "filtered": "SELECT id FROM e WHERE status < 'closed'",
    "maximum": "SELECT max(status) AS status FROM e",
    "uppercase": "SELECT upper(status{cast}) AS status FROM e ORDER BY id",
    "matched": "SELECT id FROM e WHERE status{cast} LIKE 'o%'",
}


def main() -> tuple[bool, str]:
    with create_fault_cluster() as cluster:
        server = Server(cluster.directory / "server", 18)
        cluster.exit_stack.callback(server.remove_server)
        server.initialize_directory()
        server.start_server()
        database = Database(server, "postgres")
        database.execute_sql("CREATE TYPE status AS ENUM ('open', 'closed')", "CREATE TABLE e (id int PRIMARY KEY, status status)",
                             "INSERT INTO e VALUES (1, 'open'), (2, 'closed')", "CREATE PUBLICATION mirror FOR TABLE e")
        cluster.memory, cluster.launcher = "1g", get_earlier_launcher("LIVEMIRROR_0_2_0")
        cluster.start_nodes(1)
        cluster.wait_for_sql(1)
        cluster.execute_sql(1, f"CREATE SOURCE shard FROM POSTGRES '{database.format_url()}' PUBLICATION 'mirror'")
        wait_until(lambda: cluster.query_at(1, get_micros(), "TABLE e").rows, "table e is loaded")
        cluster.execute_sql(1, *(f"CREATE VIEW {name} AS {sql.format(cast='')}" for name, sql in QUERIES.items()))
        cluster.kill_nodes(1, signal_number=signal.SIGTERM)
        cluster.launcher = LAUNCHER
        cluster.start_nodes(1)
        wait_until(lambda: cluster.query_at(1, get_micros(), "SELECT pg_typeof(status)::text FROM e").rows[0] != ("text",),
                   "column status is an enum")
        refused_names = []
        for name, template in QUERIES.items():
            sql = template.format(cast="::text")
            try:
                rows = cluster.execute_sql(1, f"TABLE {name}").rows
            except SqlError as error:
                log_event(f"{name}: {error}")
                refused_names.append(name)
                rows = cluster.execute_sql(1, f"CREATE OR REPLACE VIEW {name} AS {sql}", f"TABLE {name}").rows
            expected_rows = database.execute_sql(sql)
            require(rows == expected_rows, f"view {name} has {rows=}, {expected_rows=}")
        return True, f"no view answered wrongly; {refused_names=}"


run_main("upgraded_view_of_an_enum", main)
