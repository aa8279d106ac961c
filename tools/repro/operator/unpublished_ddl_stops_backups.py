#!/usr/bin/env python3
"""Statements on relations that are not published make backups fail, and a mirrored table unreadable while another source lags.

Creating a staging table with defaults looks like a detached partition of a published table. REFRESH MATERIALIZED VIEW affects a table with a
regclass column. Release 0.3.0 passes. --control leaves out those statements.
"""

import argparse
import time

from procedures import run_backup

from cluster import run_main, wait_until
from fault_cluster import create_fault_cluster
from postgres_source import Database, Server, repeat_action

COLUMNS = "id serial PRIMARY KEY, created_at timestamptz DEFAULT now()"
CASES = {
    "staging_table": (f"CREATE TABLE event ({COLUMNS}) PARTITION BY RANGE (id); CREATE TABLE event_1 PARTITION OF event FOR VALUES FROM (1) TO (100)",
                      f"DROP TABLE IF EXISTS staging; CREATE TABLE staging ({COLUMNS})"),
    "materialized_view": (f"CREATE TABLE event ({COLUMNS}, target regclass DEFAULT 'pg_class'); CREATE MATERIALIZED VIEW summary AS SELECT 'text'::text",
                          "REFRESH MATERIALIZED VIEW summary"),
}
parser = argparse.ArgumentParser(description=__doc__)
parser.add_argument("--case", choices=CASES, default="staging_table")
parser.add_argument("--control", action="store_true")
OPTIONS = parser.parse_args()
QUERY, EXPECTED_ANSWER = "SELECT id FROM event", "[('1',)]"


def main() -> tuple[bool, str]:
    definition, statement = CASES[OPTIONS.case]
    with create_fault_cluster() as cluster:
        for source in cluster.start_cluster(node_count=1, source_count=2):
            source.clock_offset = -8_000_000
            source.insert_rows(5000)
            source.start_stream(10, 0.05)
        server = Server(cluster.directory / "server", 18)
        cluster.exit_stack.callback(server.remove_server)
        server.initialize_directory()
        server.start_server()
        database = Database(server, "postgres")
        database.execute_sql(definition, "INSERT INTO event DEFAULT VALUES", "CREATE PUBLICATION mirror FOR TABLE event")
        cluster.execute_sql(1, f"CREATE SOURCE shop FROM POSTGRES '{database.format_url()}' PUBLICATION 'mirror'")
        wait_until(lambda: cluster.describe_query(1, QUERY) == EXPECTED_ANSWER, "the table is loaded")
        with repeat_action(lambda: OPTIONS.control or database.execute_sql(statement), 0.3):
            time.sleep(2)
            answer = cluster.describe_query(1, QUERY)
            status, _ = run_backup(cluster, "--cut-timeout", 45)
        return status == 0 and answer == EXPECTED_ANSWER, f"backup exited with {status=}, and the query has {answer=}"


run_main("unpublished_ddl_stops_backups", main)
