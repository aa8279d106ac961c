#!/usr/bin/env python3
"""A shard renames its newest column between the loss of its slot and RELOAD. A finished source's values then become NULL.

The control renames the column after RELOAD.
"""

from case_runner import Context, run_cases
from cluster import wait_until

SETUP = ("CREATE TABLE t (id int PRIMARY KEY)", "ALTER TABLE t ADD status text", "INSERT INTO t VALUES (1, 'paid')")
RENAME = "ALTER TABLE t RENAME status TO state"


def check_renamed_column(context: Context, is_control: bool) -> None:
    for _ in range(2):
        context.mirror_database(*SETUP)
    context.cluster.execute("ALTER SOURCE shard_2 FINISH")
    wait_until(lambda: context.execute_sql("SELECT pg_terminate_backend(active_pid, 1000), pg_drop_replication_slot(slot_name) "
                                           "FROM pg_replication_slots WHERE database = current_database()"), "the slot is dropped")
    if not is_control:
        context.execute_sql(RENAME)
    context.cluster.execute("ALTER SOURCE shard_1 RELOAD")
    context.query_mirror("TABLE t")
    if is_control:
        context.execute_sql(RENAME)
    context.compare_rows("SELECT state FROM t", "SELECT state FROM t AS t(id, state)", ddl_timeout=3)


run_cases("dropped_slot_hides_finished_values", check_renamed_column)
