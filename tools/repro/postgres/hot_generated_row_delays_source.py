#!/usr/bin/env python3
"""A few hundred updates per second of rows with a generated column make the whole source fall behind without bound.

The column calls a user's function. The control has the same expression without the function.
"""

import time

from case_runner import Context, run_cases
from cluster import require
from postgres_source import repeat_action

SAMPLE_COUNT = 8
MAX_LAG_MILLIS = 1000
EXPRESSION = "label LIKE 'express%'"


def measure_lag(context: Context, is_control: bool, table_count: int, *setup: str) -> None:
    tables = [f"t_{index}" for index in range(table_count)]
    expression = EXPRESSION if is_control else "is_express(label)"
    context.mirror_database(
        *setup, f"CREATE FUNCTION is_express(label text) RETURNS boolean IMMUTABLE LANGUAGE sql AS $$ SELECT {EXPRESSION} $$",
        *(f"CREATE TABLE {table} (id int PRIMARY KEY, label text, output boolean GENERATED ALWAYS AS ({expression}) STORED); "
          f"INSERT INTO {table} VALUES (1, 'express')" for table in tables))
    update = "; ".join(f"UPDATE {table} SET label = md5(label)" for table in tables)
    lag_millis = []
    with context.source.open_connection() as source, repeat_action(lambda: source.execute(update), 0.005):
        for _ in range(SAMPLE_COUNT):
            time.sleep(1)
            lag_millis.append(round(float(context.cluster.execute("SELECT lag_ms FROM system.sources").rows[0][0] or "")))
    context.notes.append(f"{lag_millis=}")
    require(lag_millis[-1] < MAX_LAG_MILLIS, f"{lag_millis=}")
    context.compare_rows("TABLE t_0")


def check_one_table(context: Context, is_control: bool) -> None:
    measure_lag(context, is_control, 1)


def check_three_tables(context: Context, is_control: bool) -> None:
    measure_lag(context, is_control, 3)


def check_unused_extension(context: Context, is_control: bool) -> None:
    """pg_trgm has an operator %, and the function has that character in a literal."""
    measure_lag(context, is_control, 1, "CREATE EXTENSION pg_trgm")


run_cases("hot_generated_row_delays_source", check_one_table, check_three_tables, check_unused_extension)
