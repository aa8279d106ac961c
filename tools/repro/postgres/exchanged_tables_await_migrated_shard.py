#!/usr/bin/env python3
"""Two shards exchange the names of two tables. Both tables then fail for good if the mirror saw only the second shard's steps.

The control runs the renames in one transaction on both shards.
"""

from case_runner import Context, run_cases

RENAMES = ["ALTER TABLE live RENAME TO spare", "ALTER TABLE staging RENAME TO live", "ALTER TABLE spare RENAME TO staging"]


def check_different_commit_boundaries(context: Context, is_control: bool) -> None:
    setup = [f"CREATE TABLE {table} (id int PRIMARY KEY, name text); INSERT INTO {table} VALUES (1, '{table}')"
             for table in ("live", "staging")]
    first_shard, second_shard = context.mirror_database(*setup), context.mirror_database(*setup)
    context.compare_queries("SELECT * FROM live", "SELECT * FROM staging")
    for database, is_atomic in (first_shard, True), (second_shard, is_control):
        for statement in ["; ".join(RENAMES)] if is_atomic else RENAMES:
            database.execute_sql(statement)
            context.query_mirror("SELECT * FROM control")
    context.compare_queries("SELECT * FROM live", "SELECT * FROM staging")


run_cases("exchanged_tables_await_migrated_shard", check_different_commit_boundaries)
