#!/usr/bin/env python3
"""After an online ADD COLUMN on a source, as_of_timestamp cannot read the old columns of a snapshot that a transaction holds.

Trino's splits read in this way, so running Trino queries fail. Release 0.3.0 answers. --control omits ADD COLUMN.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "postgres"))
from case_runner import Context, run_cases
from cluster import require
from pgwire import format_timestamp


def check_added_column(context: Context, is_control: bool) -> None:
    context.mirror_database("CREATE TABLE t (id int PRIMARY KEY)", "INSERT INTO t VALUES (1)")
    context.compare_rows()
    with context.cluster.connect() as holder:
        holder.execute("BEGIN ISOLATION LEVEL REPEATABLE READ")
        expected = holder.execute("SELECT id FROM t")
        context.execute_sql("INSERT INTO t VALUES (2)", *([] if is_control else ["ALTER TABLE t ADD note text"]))
        context.compare_rows()
        actual = context.cluster.execute(f"SET as_of_timestamp = '{format_timestamp(expected.get_snapshot())}'", "SELECT id FROM t")
        require(actual.rows == expected.rows, f"expected={expected.rows} actual={actual.rows}")


run_cases("added_column_fails_held_snapshot", check_added_column)
