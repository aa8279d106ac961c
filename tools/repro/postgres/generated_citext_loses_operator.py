#!/usr/bin/env python3
"""A generated column that compares citext through CASE, NULLIF, IS DISTINCT FROM or a function has values that its source never stored.

The control writes the same comparison with the operator =.
"""

import time
from collections import Counter
from contextlib import suppress

from case_runner import Context, run_cases
from cluster import require
from pgwire import Row, SqlError
from postgres_source import repeat_action

SAMPLE_SECONDS = 10
MIN_ANSWER_COUNT = 50
EXPECTED_ROWS = {("Delivered", "t"), ("created", "f")}


def sample_hot_row(context: Context, expression: str, is_control: bool) -> None:
    expression = "status = 'delivered'" if is_control else expression
    context.mirror_database(
        "CREATE EXTENSION citext",
        "CREATE FUNCTION is_final(status citext) RETURNS bool IMMUTABLE LANGUAGE sql AS $$ SELECT status = 'delivered' $$",
        f"CREATE TABLE t (id int PRIMARY KEY, status citext, is_delivered bool GENERATED ALWAYS AS ({expression}) STORED)",
        "INSERT INTO t VALUES (1, 'Delivered')")
    context.compare_rows()
    row_counts: Counter[Row] = Counter()
    with context.source.open_connection() as source, context.cluster.connect() as mirror:
        def update_status() -> None:
            for status, _ in EXPECTED_ROWS:
                source.execute(f"UPDATE t SET status = '{status}'")
                time.sleep(0.002)

        deadline = time.monotonic() + SAMPLE_SECONDS
        with repeat_action(update_status):
            while time.monotonic() < deadline:
                with suppress(SqlError):
                    row_counts.update(mirror.execute("SELECT status, is_delivered FROM t").rows)
    context.notes.append(f"row_counts={dict(row_counts)}")
    require(set(row_counts) <= EXPECTED_ROWS, f"wrong: row_counts={dict(row_counts)}")
    require(row_counts, "every query was refused")


def check_simple_case(context: Context, is_control: bool) -> None:
    sample_hot_row(context, "CASE status WHEN 'delivered' THEN true ELSE false END", is_control)


def check_nullif(context: Context, is_control: bool) -> None:
    sample_hot_row(context, "NULLIF(status, 'delivered') IS NULL", is_control)


def check_is_distinct_from(context: Context, is_control: bool) -> None:
    sample_hot_row(context, "status IS NOT DISTINCT FROM 'delivered'", is_control)


def check_function_body(context: Context, is_control: bool) -> None:
    sample_hot_row(context, "is_final(status)", is_control)


def check_continuous_updates(context: Context, is_control: bool) -> None:
    """The other cases pass if their writer pauses once. This writer runs in the server, and never repeats a value."""
    expression = "status = 'delivered'" if is_control else "NULLIF(status, 'delivered') IS NULL"
    database = context.mirror_database(
        "CREATE EXTENSION citext",
        f"CREATE TABLE t (id int PRIMARY KEY, status citext, is_delivered bool GENERATED ALWAYS AS ({expression}) STORED)",
        "INSERT INTO t VALUES (1, 'created')")
    context.compare_rows()
    script = "DO $$ BEGIN FOR n IN 1..500 LOOP UPDATE t SET status = clock_timestamp()::text; COMMIT; PERFORM pg_sleep(0.001); END LOOP; END $$"
    answer_count = 0
    with database.open_connection() as source, context.cluster.connect() as mirror:
        source.execute("SET synchronous_commit = off")
        with repeat_action(lambda: source.execute(script)):
            time.sleep(1)
            deadline = time.monotonic() + SAMPLE_SECONDS
            while time.monotonic() < deadline and answer_count < MIN_ANSWER_COUNT:
                with suppress(SqlError):
                    answer_count += len(mirror.execute("SELECT is_delivered FROM t").rows)
    require(answer_count == MIN_ANSWER_COUNT, f"the queries waited or were refused: answer_count={answer_count} in {SAMPLE_SECONDS} s")


run_cases("generated_citext_loses_operator", check_simple_case, check_nullif, check_is_distinct_from, check_function_body, check_continuous_updates)
