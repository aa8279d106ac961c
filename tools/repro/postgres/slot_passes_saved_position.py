#!/usr/bin/env python3
"""A session ends inside a large transaction that follows one without a mirrored change. The next session must continue.

A slow virtual column holds the connector inside the large transaction. The control mirrors the earlier transaction's table.
"""

import time

from case_runner import Context, run_cases
from cluster import wait_until


def check_large_transaction(context: Context, is_control: bool) -> None:
    database = context.mirror_database(
        "CREATE TABLE t (id int PRIMARY KEY, note text)", "CREATE TABLE other (id int PRIMARY KEY)",
        "CREATE TABLE slow (id int PRIMARY KEY, digit_count int GENERATED ALWAYS AS (length(factorial(id)::text)) VIRTUAL)")
    if not is_control:
        context.cluster.execute("DROP TABLE IF EXISTS other")
    context.check_dml("INSERT INTO t VALUES (0); INSERT INTO slow VALUES (1); INSERT INTO other VALUES (0)")
    with database.open_connection() as large_writer, database.open_connection() as small_writer:
        large_writer.execute("BEGIN; INSERT INTO t SELECT n, repeat('x', 1000) FROM generate_series(1, 3000) n; "
                             "INSERT INTO slow SELECT generate_series(30000, 30010)")
        small_writer.execute("INSERT INTO other VALUES (1)")
        large_writer.execute("COMMIT")
    wait_until(lambda: database.execute_sql("SELECT FROM pg_stat_activity WHERE query ~ '^COPY .*factorial' AND query ~ '30000'"),
               "the connector evaluates digit_count")
    time.sleep(0.5)  # The connector confirms its position every 50 ms.
    database.execute_sql("SELECT pg_terminate_backend(pid) FROM pg_stat_activity WHERE application_name = 'livemirror'")
    context.compare_rows(timeout=60)


run_cases("slot_passes_saved_position", check_large_transaction)
