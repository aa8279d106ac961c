#!/usr/bin/env python3
"""A generated column whose function adds days to a timestamptz, or calls date(), has values that its source never stored.

The writer's time zone is America/New_York. In the control it is UTC.
"""

import time
from collections import Counter
from contextlib import suppress

from case_runner import Context, run_cases
from cluster import require
from pgwire import Row, SqlError
from postgres_source import repeat_action

SAMPLE_SECONDS = 6
QUERY = "SET TimeZone = 'UTC'; SELECT shipped_at, output FROM t"


def sample_hot_row(context: Context, is_control: bool, output_type: str, expression: str) -> None:
    context.mirror_database(
        f"CREATE FUNCTION compute_output(shipped_at timestamptz) RETURNS {output_type} IMMUTABLE LANGUAGE sql AS $$ SELECT {expression} $$",
        f"CREATE TABLE t (id int PRIMARY KEY, shipped_at timestamptz, output {output_type} GENERATED ALWAYS AS (compute_output(shipped_at)) STORED)",
        "INSERT INTO t VALUES (1, NULL)")
    context.compare_rows()
    stored_rows = set(context.execute_sql(QUERY))
    row_counts: Counter[Row] = Counter()
    updates = "UPDATE t SET shipped_at = '2027-03-01 04:30Z'", "UPDATE t SET shipped_at = '2027-01-01 15:00Z'"
    with context.source.open_connection() as source, context.cluster.connect() as mirror:
        source.execute(f"SET TimeZone = '{'UTC' if is_control else 'America/New_York'}'")
        for update in updates:
            source.execute(update)
            stored_rows.update(context.execute_sql(QUERY))

        def update_row() -> None:
            for statement in updates:
                source.execute(statement)
                time.sleep(0.004)

        deadline = time.monotonic() + SAMPLE_SECONDS
        with repeat_action(update_row, 0.05):
            while time.monotonic() < deadline:
                with suppress(SqlError):
                    row_counts.update(mirror.execute(QUERY).rows)
    wrong_counts = {row: count for row, count in row_counts.items() if row not in stored_rows}
    context.notes.append(f"answer_count={row_counts.total()}")
    require(not wrong_counts, f"wrong: {wrong_counts=} answer_count={row_counts.total()} {stored_rows=}")
    context.compare_rows(QUERY)


def check_added_days(context: Context, is_control: bool) -> None:
    """The 30 days include the start of daylight saving time."""
    sample_hot_row(context, is_control, "timestamptz", "shipped_at + interval '30 days'")


def check_date_function(context: Context, is_control: bool) -> None:
    sample_hot_row(context, is_control, "boolean", "date(shipped_at) = date(shipped_at + interval '1 hour')")


run_cases("generated_interval_ignores_dst", check_added_days, check_date_function)
