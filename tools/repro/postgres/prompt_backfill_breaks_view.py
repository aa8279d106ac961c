#!/usr/bin/env python3
"""A view that was created during a backfill fails if the old column is dropped before the stream has delivered the UPDATE.

The columns are equal in every row on the source. The control waits between the UPDATE and the drop.
"""

from case_runner import Context, run_cases


def check_prompt_drop(context: Context, is_control: bool) -> None:
    context.mirror_database("CREATE TABLE t (id int PRIMARY KEY, amount int)", "INSERT INTO t SELECT i, i FROM generate_series(1, 300000) i")
    context.execute_sql("ALTER TABLE t ADD new_amount bigint")
    context.compare_rows("SELECT max(new_amount) FROM t")
    context.cluster.execute("CREATE VIEW v AS SELECT id, amount FROM t")
    try:
        context.execute_sql("UPDATE t SET new_amount = amount")
        if is_control:
            context.compare_rows("SELECT max(new_amount) FROM t", timeout=30)
        context.execute_sql("ALTER TABLE t DROP amount; ALTER TABLE t RENAME new_amount TO amount")
        context.compare_rows("SELECT max(amount) FROM t", timeout=30)
        context.compare_rows("SELECT max(amount) FROM v", "SELECT max(amount) FROM t", timeout=6)
    finally:
        context.cluster.execute("DROP VIEW v")


run_cases("prompt_backfill_breaks_view", check_prompt_drop)
