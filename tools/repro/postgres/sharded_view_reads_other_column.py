#!/usr/bin/env python3
"""With two shards, a view silently reads another column once a migration reuses the name of the view's column.

The view must fail if its column was dropped, and keep its values if the column was renamed. --control uses one shard.
"""

from case_runner import Context, compare_or_accept_refusal, run_cases
from view_migration_cases import migrate_shards

DROP_AND_RENAME = ("ALTER TABLE t DROP price", "ALTER TABLE t RENAME cost TO price")


def check_drop_and_rename(context: Context, is_control: bool) -> None:
    with migrate_shards(context, 1 if is_control else 2, "SELECT id, price FROM t", DROP_AND_RENAME):
        compare_or_accept_refusal(context, "SELECT price FROM v", source_sql="SELECT 100", timeout=4)


def check_drop_and_add(context: Context, is_control: bool) -> None:
    statements = "ALTER TABLE t DROP price", "ALTER TABLE t ADD price int", "UPDATE t SET price = 7"
    with migrate_shards(context, 1 if is_control else 2, "SELECT id, price FROM t", statements):
        compare_or_accept_refusal(context, "SELECT price FROM v", source_sql="SELECT 100", timeout=4)


def check_rename_and_add(context: Context, is_control: bool) -> None:
    statements = "ALTER TABLE t RENAME price TO old_price; ALTER TABLE t ADD price int", "UPDATE t SET price = 7"
    with migrate_shards(context, 1 if is_control else 2, "SELECT id, price FROM t", statements):
        context.compare_rows("SELECT price FROM v", "SELECT old_price FROM t", timeout=6)


def check_renamed_column_counts_as_dropped(context: Context, is_control: bool) -> None:
    with migrate_shards(context, 1 if is_control else 2, "SELECT id, cost FROM t", DROP_AND_RENAME):
        context.compare_rows("SELECT cost FROM v", "SELECT price FROM t", timeout=6)


run_cases("sharded_view_reads_other_column", check_drop_and_rename, check_drop_and_add, check_rename_and_add,
          check_renamed_column_counts_as_dropped)
