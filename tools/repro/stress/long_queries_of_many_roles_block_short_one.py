#!/usr/bin/env python3
"""A query of under a second waits for minutes behind the long queries of other roles (P55).

Each of 30 roles runs one query that takes hours and needs no memory. Another role then runs a query of about 0.4 s.
The control leaves the 30 sessions idle.
"""

import sys
import time
from contextlib import suppress
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))

from cluster import require, run_main  # noqa: E402
from fault_cluster import FaultCluster, create_fault_cluster, log_event, start_thread  # noqa: E402
from pgwire import Connection, SqlError  # noqa: E402

ROLE_COUNT, ROW_COUNT, TIMEOUT_SECONDS = 30, 10_000, 100
QUERY = "SELECT max(md5((id + n)::text)) FROM item, generate_series(1, {}) n"


def connect_role(cluster: FaultCluster, role_name: str) -> Connection:
    connection = cluster.open_connection(1, 600)
    connection.execute(f"SET ROLE {role_name}; SET aggregate_cache = off; SET statement_timeout = 0")
    return connection


def run_long_query(connection: Connection, role_index: int) -> None:
    with suppress(OSError, EOFError, SqlError):
        connection.execute(QUERY.format(f"id + {10**7 + role_index}"))


def measure_query(connection: Connection, repeat_count: int) -> float:
    start_time = time.monotonic()
    connection.execute(QUERY.format(repeat_count))
    return round(time.monotonic() - start_time, 2)


def main() -> tuple[bool, str]:
    with create_fault_cluster() as cluster:
        source, = cluster.start_cluster(1)
        source.insert_rows(ROW_COUNT)
        source.start_stream(0)
        role_names = [f"analyst_{index}" for index in range(ROLE_COUNT)]
        for name in [*role_names, "reporter"]:
            cluster.execute_sql(1, f"CREATE USER {name}", f"GRANT SELECT ON item TO {name}")
        reporter = connect_role(cluster, "reporter")
        idle_seconds = [measure_query(reporter, 50 + index) for index in range(3)][-1]
        for index, name in enumerate(role_names):
            connection = connect_role(cluster, name)
            if "--control" not in sys.argv:
                start_thread(run_long_query, connection, index)
        time.sleep(10)
        log_event(f"{idle_seconds=} running_and_queued="
                  f"{cluster.execute_sql(1, 'SELECT running_query_count, queued_query_count FROM system.resource_groups').rows}")
        reporter.execute(f"SET statement_timeout = '{TIMEOUT_SECONDS}s'")
        try:
            return True, f"the short query took {measure_query(reporter, 60)} s, and {idle_seconds} s on the idle node"
        except SqlError as error:
            require(error.sqlstate == "57014", f"unexpected {error=}")
            return False, f"the short query did not end in {TIMEOUT_SECONDS} s beside the long queries of {ROLE_COUNT} roles"


run_main("long_queries_of_many_roles_block_short_one", main)
