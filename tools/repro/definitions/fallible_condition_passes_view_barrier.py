#!/usr/bin/env python3
"""A reader's expression that can fail must see only a view's rows, so that an error reveals nothing about the others.

--control leaves out the row that the view filters.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))

from cluster import encode_heartbeat, encode_transaction, run_main, wait_until
from fault_cluster import create_fault_cluster, create_insert, log_event
from pgwire import Connection, SqlError

CONDITIONS = {
    "integer_to_numeric": "salary::numeric(3) > 0",
    "numeric_precision": "bonus::numeric(3) > 0",
    "stable_branch": "CASE WHEN salary > {limit} THEN current_user::text::int ELSE 1 END = 1",
    "subquery_branch": "CASE WHEN salary > {limit} THEN (SELECT n FROM generate_series(1, 2) n) ELSE 1 END = 1",
}


def find_error(connection: Connection, condition: str, limit: int) -> SqlError | None:
    try:
        connection.execute(f"SELECT id FROM public_employee WHERE {condition.format(limit=limit)}")
        return None
    except SqlError as error:
        return error


def main() -> tuple[bool, str]:
    with create_fault_cluster() as cluster:
        source, = cluster.start_cluster(node_count=1)
        cluster.execute_sql(
            1, "CREATE TABLE employee (id int PRIMARY KEY, team_id int, salary int, bonus numeric)",
            "CREATE TABLE team (id int PRIMARY KEY, is_public boolean)",
            "CREATE VIEW public_employee AS SELECT e.* FROM employee e JOIN team t ON t.id = e.team_id WHERE t.is_public",
            "CREATE ROLE analyst", "GRANT SELECT ON public_employee TO analyst")
        changes = [create_insert("team", id=team_id, is_public=team_id != 2) for team_id in (1, 2, 3)]
        changes += [create_insert("employee", id=team_id, team_id=team_id, salary=10, bonus=10) for team_id in (1, 3)]
        if "--control" not in sys.argv:
            changes.append(create_insert("employee", id=2, team_id=2, salary=734_561, bonus=5000))
        source.ingest.send(encode_transaction(1, 1000, changes) + encode_heartbeat(1000))
        wait_until(lambda: cluster.query_at(1, 1000), "the rows are visible")
        failed_cases = []
        with cluster.open_connection(1) as connection:
            connection.execute("SET ROLE analyst")
            for case, condition in CONDITIONS.items():
                if error := find_error(connection, condition, 734_560):
                    log_event(f"{case=} {error}; with limit=734561: {find_error(connection, condition, 734_561)}")
                    failed_cases.append(case)
        return not failed_cases, f"conditions that failed on a filtered row: {failed_cases}"


run_main("fallible_condition_passes_view_barrier", main)
