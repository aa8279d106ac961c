#!/usr/bin/env python3
"""A row grows to 300 MB through updates. Its table may fail until the row is corrected, but the other tables must continue.

The control's values are a thousand times smaller.
"""

from case_runner import Context, compare_or_accept_refusal, run_cases

COLUMN_NAMES = [f"part_{index}" for index in range(12)]


def grow_row(context: Context, is_control: bool, column_names: list[str]) -> None:
    columns = ", ".join(f"{name} text DEFAULT ''" for name in COLUMN_NAMES)
    context.mirror_database(f"CREATE TABLE t (id int PRIMARY KEY, {columns})", "INSERT INTO t VALUES (1)",
                            "CREATE TABLE other (id int PRIMARY KEY)")
    for name in column_names:
        context.execute_sql(f"UPDATE t SET {name} = {name} || repeat(repeat('x', 1000), {25 if is_control else 25000})")
    context.execute_sql("INSERT INTO other VALUES (1)")
    context.compare_rows("SELECT * FROM other", timeout=45)
    compare_or_accept_refusal(context, "SELECT id, length(part_0), length(part_11) FROM t", timeout=6)
    context.execute_sql("DELETE FROM t", "INSERT INTO t VALUES (2)")
    context.compare_rows(timeout=45)


def check_one_column(context: Context, is_control: bool) -> None:
    grow_row(context, is_control, COLUMN_NAMES[:1] * len(COLUMN_NAMES))


def check_many_columns(context: Context, is_control: bool) -> None:
    """Each update omits the other large values, so each change is below the limit of a row."""
    grow_row(context, is_control, COLUMN_NAMES)


run_cases("grown_row_delays_load", check_one_column, check_many_columns)
