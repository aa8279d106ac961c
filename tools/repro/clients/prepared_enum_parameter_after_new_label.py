#!/usr/bin/env python3
"""After a source adds an enum label, a prepared statement with a parameter or a result of that enum fails in its session.

Drivers prepare repeated statements by themselves. The control adds the label before the statements are prepared.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "postgres"))

from case_runner import Context, run_cases
from cluster import require
from pgwire import Connection, Row, SqlError

QUERIES = {"by_status": ("SELECT id FROM t WHERE status = $1", ("shipped", "packed")),
           "by_id": ("SELECT status FROM t WHERE id = $1", ("1",))}


def fetch_rows(connection: Connection, sql: str) -> list[Row] | str:
    try:
        return connection.execute(sql).rows
    except SqlError as error:
        return str(error)


def check_added_label(context: Context, is_control: bool) -> None:
    context.mirror_database("CREATE TYPE order_status AS ENUM ('created', 'shipped')",
                            "CREATE TABLE t (id int PRIMARY KEY, status order_status)",
                            "INSERT INTO t VALUES (1, 'created'), (2, 'shipped')")
    migration = "ALTER TYPE order_status ADD VALUE 'packed' BEFORE 'shipped'", "INSERT INTO t VALUES (3, 'packed')"
    if is_control:
        context.check_ddl(*migration)
    differences = []
    with context.source.open_connection() as postgres, context.cluster.connect() as mirror:
        for name, (sql, _) in QUERIES.items():
            for connection in postgres, mirror:
                connection.execute(f"PREPARE {name} AS {sql}")
        if not is_control:
            context.check_ddl(*migration)
        for name, (_, values) in QUERIES.items():
            for value in values:
                sql = f"EXECUTE {name}('{value}')"
                expected, actual = fetch_rows(postgres, sql), fetch_rows(mirror, sql)
                if actual != expected:
                    differences.append(f"{sql}: expected={expected} got={actual}")
    require(not differences, " | ".join(differences))


run_cases("prepared_enum_parameter_after_new_label", check_added_label)
