#!/usr/bin/env python3
"""A select list has side effects only for the rows that ORDER BY and LIMIT return, as in PostgreSQL (docs/sql.md).

Trigger: a correlated subquery ends the sessions of the application with the most connections. The sessions of the other application
must stay open. An error with 0A000 is accepted. With --control the LIMIT is in a derived table.
"""

import sys
import time
from contextlib import ExitStack
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))
from cluster import require, run_main
from pgwire import Connection, SqlError
from postgres_source import create_postgres_context
from role_sessions import get_outcome, parse_arguments

APPLICATIONS = "SELECT application_name AS name, count(*) FROM pg_stat_activity WHERE application_name IN ('export', 'dashboard') GROUP BY 1"
TERMINATION = "(SELECT count(pg_terminate_backend(pid)) FROM pg_stat_activity WHERE application_name = a.name)"
LIMIT = "ORDER BY 2 DESC LIMIT 1"


def list_remaining_applications(port: int, database_name: str, query: str) -> list[str] | None:
    """Return None if query is refused as unsupported."""
    with ExitStack() as cleanup:
        for name in ("export", "export", "dashboard"):
            cleanup.enter_context(Connection(port, f"-c application_name={name}", database=database_name))
        connection = cleanup.enter_context(Connection(port, database=database_name))
        outcome = get_outcome(connection, query)
        if isinstance(outcome, SqlError):
            require(outcome.sqlstate == "0A000", f"{query=} has failed: {outcome}")
            return None
        time.sleep(2)
        return [name for name, _ in connection.execute(APPLICATIONS).rows]


def main() -> tuple[bool, str]:
    arguments = parse_arguments(__doc__)
    query = (f"SELECT name, count, {TERMINATION} FROM ({APPLICATIONS} {LIMIT}) a" if arguments.control
             else f"SELECT name, count, {TERMINATION} FROM ({APPLICATIONS}) a {LIMIT}")
    with create_postgres_context(arguments.postgres_version) as context:
        expected = list_remaining_applications(context.server.port, "postgres", query)
        require(expected == ["dashboard"], f"PostgreSQL has kept the sessions of {expected}")
        actual = list_remaining_applications(context.cluster.nodes[0]["sql_port"], "livemirror", query)
        return actual in (expected, None), f"expected the sessions of {expected} to remain, got {actual}"


run_main("subquery_side_effect_ignores_limit", main)
