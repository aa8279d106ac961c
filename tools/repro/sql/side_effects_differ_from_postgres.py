#!/usr/bin/env python3
"""A statement has PostgreSQL's rows, and no side effect for a row that it does not need (docs/sql.md).

Each statement's rows, and the last value that it gives a setting, are compared with PostgreSQL's.
With --control the statements only convert that value to text, and have neither DISTINCT ON nor a signal.
"""

import re
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))
from cluster import require, run_main
from pgwire import Connection, Row, SqlError
from postgres_source import create_postgres_context
from role_sessions import get_outcome, parse_arguments, run_cases

SIGNAL = "pg_cancel_backend(pg_backend_pid())"
SUBQUERY = "(SELECT max(effect[m]) FROM generate_series(2, 9) m WHERE m = n)"
STATEMENTS = {
    "limit": [
        "SELECT DISTINCT ON (n / 2) effect[n] FROM item ORDER BY n / 2, n LIMIT 2",
        f"SELECT DISTINCT ON (n / 2) {SUBQUERY} FROM item WHERE n > 1 ORDER BY n / 2, n LIMIT 2",
        "SELECT unnest(ARRAY[effect[n]]) FROM generate_series(2, 9) n LIMIT 2",
        "SELECT unnest(ARRAY[effect[n], 'x']) FROM item ORDER BY n DESC LIMIT 3",
        "SELECT n FROM generate_series(2, 9) n WHERE effect[n] > '3' LIMIT 1",
    ],
    "uncorrelated": [
        f"SELECT (SELECT {SIGNAL}) FROM item WHERE n < 0",
        f"SELECT count(CASE WHEN n < 0 THEN (SELECT {SIGNAL}) END) FROM item",
        "SELECT count(*) FROM item WHERE n::text = (SELECT effect[max(n)] FROM item)",
    ],
    "distinct_rows": [
        "SELECT DISTINCT ON (n % 3) n, unnest(ARRAY[n, 0]) FROM item ORDER BY n % 3, n DESC",
        "SELECT DISTINCT ON (n % 3) n, generate_series(1, 2), generate_series(1, 3) FROM item ORDER BY n % 3, n",
        "SELECT DISTINCT ON (n % 3) n, generate_series(1, 2) AS g FROM item ORDER BY n % 3, n, g DESC",
    ],
    "per_row": [
        f"SELECT unnest(ARRAY[{SUBQUERY}]) FROM generate_series(2, 9) n LIMIT 2",
        f"SELECT v FROM (SELECT {SUBQUERY} AS v FROM generate_series(2, 9) n) q WHERE v > '3' LIMIT 2",
        "SELECT unnest(ARRAY[effect[n]]), generate_series(1, 2) FROM generate_series(2, 9) n ORDER BY n LIMIT 3",
        "SELECT (n, n::text) IN (SELECT 2, effect[2]) FROM generate_series(2, 9) n WHERE n > 100",
        "WITH c AS (SELECT effect[7] AS v) SELECT (SELECT v FROM c) FROM generate_series(2, 9) n WHERE n > 100",
        "WITH c AS (SELECT n, effect[n] AS v FROM item ORDER BY n DESC) SELECT * FROM c LIMIT 2",
        "SELECT unnest(ARRAY[effect[n]]), generate_series(1, 2) FROM item ORDER BY n % 100, n DESC LIMIT 5 OFFSET 3000",
        "SELECT count(DISTINCT r) FROM (SELECT unnest(ARRAY[gen_random_uuid()]) r, generate_series(1, 2) FROM item WHERE n < 9) q",
    ],
    "join": [
        f"SELECT unnest(ARRAY[{SUBQUERY}]) FROM item WHERE n < 10 ORDER BY n DESC LIMIT 2",
        "SELECT (SELECT effect[m] FROM generate_series(2, 9) m WHERE m >= n ORDER BY m LIMIT 1) FROM generate_series(2, 3) n",
        "WITH c AS (SELECT effect[7] AS v) SELECT (SELECT v FROM c WHERE v = n::text) FROM generate_series(2, 9) n WHERE n > 100",
    ],
}


def run_statement(port: int, database_name: str, sql: str) -> tuple[list[Row] | SqlError, list[Row]]:
    with Connection(port, database=database_name) as connection:
        connection.execute("SET test.last = 'none'")
        return get_outcome(connection, sql), connection.execute("SHOW test.last").rows


def main() -> tuple[bool, str]:
    arguments = parse_arguments(__doc__, STATEMENTS)
    with create_postgres_context(arguments.postgres_version) as context:
        database = context.mirror_database("CREATE TABLE item (n int PRIMARY KEY)", "INSERT INTO item SELECT generate_series(1, 50000)")
        context.query_mirror("SELECT count(*) FROM item", 60)

        def check_case(name: str) -> str | None:
            differences = []
            for template in STATEMENTS[name]:
                sql = re.sub(r"effect\[(.*?)]", r"\1::text" if arguments.control else r"set_config('test.last', \1::text, false)", template)
                if arguments.control:
                    sql = re.sub(r"DISTINCT ON \(.*?\)", "", sql).replace(SIGNAL, "true")
                expected = run_statement(context.server.port, database.name, sql)
                require(not isinstance(expected[0], SqlError), f"{sql=} has failed on PostgreSQL: {expected[0]}")
                actual = run_statement(context.cluster.nodes[0]["sql_port"], "livemirror", sql)
                if actual != expected:
                    differences.append(f"{template}: expected {expected}, got {actual}")
            return f"{len(differences)} differences: {differences}" if differences else None

        return run_cases(arguments.case, check_case)


run_main("side_effects_differ_from_postgres", main)
