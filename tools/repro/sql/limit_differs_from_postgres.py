#!/usr/bin/env python3
"""A LIMIT returns PostgreSQL's rows (docs/sql.md).

recursion: it ends an unbounded recursion that calls random(). The control has a constant instead.
paired_functions: it reads a sorted subquery through two set-returning functions. The control has one.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))
from cluster import run_main
from postgres_source import create_postgres_context
from role_sessions import get_outcome, parse_arguments, run_cases

# Each case has a statement, its trigger and the control's replacement.
CASES = {
    "recursion": ("WITH RECURSIVE r (n) AS (SELECT 1 UNION ALL SELECT n + 1 + (0 * {})::int FROM r) SELECT n FROM r WHERE n > 2 LIMIT 3",
                  "random()", "0.5"),
    "paired_functions": ("SELECT n, unnest(ARRAY[n, 0]), {} FROM (SELECT n FROM item ORDER BY n % 10, n DESC) q LIMIT 4",
                         "unnest(ARRAY[1, 2])", "1"),
}


def main() -> tuple[bool, str]:
    arguments = parse_arguments(__doc__, CASES)
    with create_postgres_context(arguments.postgres_version) as context:
        database = context.mirror_database("CREATE TABLE item (n int PRIMARY KEY)", "INSERT INTO item SELECT generate_series(1, 100)")
        context.query_mirror("SELECT count(*) FROM item", 60)

        def check_case(name: str) -> str | None:
            template, trigger, replacement = CASES[name]
            sql = template.format(replacement if arguments.control else trigger)
            expected = database.execute_sql(sql)
            with context.cluster.connect() as connection:
                connection.execute("SET statement_timeout = '20s'")
                actual = get_outcome(connection, sql)
            return None if actual == expected else f"{sql}: expected {expected}, got {actual}"

        return run_cases(arguments.case, check_case)


run_main("limit_differs_from_postgres", main)
