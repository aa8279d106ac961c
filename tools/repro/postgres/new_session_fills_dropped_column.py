#!/usr/bin/env python3
"""A session ends inside a transaction that replaces a column, after the catalog has its DDL. The next one must not fill the dropped column.

A slow virtual column of another table holds the connector inside the transaction. The control keeps the session.
"""

from case_runner import Context, run_cases
from cluster import wait_until


def check_replaced_column(context: Context, is_control: bool) -> None:
    database = context.mirror_database(
        "CREATE TABLE t (id int PRIMARY KEY, amount int)", "INSERT INTO t VALUES (1, 10)",
        "CREATE TABLE slow (id int PRIMARY KEY, digit_count int GENERATED ALWAYS AS (length(factorial(id)::text)) VIRTUAL)")
    database.execute_sql("ALTER TABLE t DROP amount; ALTER TABLE t ADD amount int; UPDATE t SET amount = 100; ALTER TABLE t ADD note text; "
                         "INSERT INTO slow SELECT generate_series(30000, 30005)")
    wait_until(lambda: database.execute_sql("SELECT FROM pg_stat_activity WHERE state = 'active' AND query ~ '^COPY .*factorial'"),
               "the connector evaluates digit_count")
    if not is_control:
        database.execute_sql("SELECT pg_terminate_backend(pid) FROM pg_stat_activity WHERE application_name = 'livemirror'")
    context.compare_rows(timeout=120)


run_cases("new_session_fills_dropped_column", check_replaced_column)
