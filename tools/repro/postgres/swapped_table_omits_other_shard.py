#!/usr/bin/env python3
"""One shard swaps a copy in with two renames in separate commits. The table then silently lacks the other shard's rows.

That lasts until the other shard migrates. PAUSE is the time between the renames, in seconds. The control commits both together.
"""

import os
import time

from case_runner import Context, compare_or_accept_refusal, run_cases

PAUSE_SECONDS = float(os.environ.get("PAUSE", 1))
RENAMES = ("ALTER TABLE t RENAME TO t_old", "ALTER TABLE t_new RENAME TO t")


def check_two_renames(context: Context, is_control: bool) -> None:
    for key in 1, 2:
        context.mirror_database("CREATE TABLE t (id int PRIMARY KEY, amount int)", f"INSERT INTO t VALUES ({key}, 5)")
    context.execute_sql("CREATE TABLE t_new (LIKE t INCLUDING ALL); INSERT INTO t_new SELECT * FROM t")
    time.sleep(1)
    with context.source.open_connection() as connection:
        for statement in [";".join(RENAMES)] if is_control else RENAMES:
            connection.execute(statement)
            time.sleep(PAUSE_SECONDS)
    compare_or_accept_refusal(context, timeout=3)


run_cases("swapped_table_omits_other_shard", check_two_renames)
