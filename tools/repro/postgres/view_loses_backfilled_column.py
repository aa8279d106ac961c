#!/usr/bin/env python3
"""A view fails with 55000 after backfills that it is documented to follow. Release 0.3.0 passes the first two cases.

The controls use a second temporary name, create the view before the backfill, and omit the last rename.
"""

from case_runner import Context, run_cases
from view_migration_cases import migrate_shards

QUERY = "SELECT id, price FROM t"


def list_backfill_statements(column: str, temporary_column: str) -> list[str]:
    return [f"ALTER TABLE t ADD {temporary_column} bigint", f"UPDATE t SET {temporary_column} = {column}",
            f"ALTER TABLE t DROP {column}; ALTER TABLE t RENAME {temporary_column} TO {column}"]


def check_temporary_name_is_reused(context: Context, is_control: bool) -> None:
    statements = list_backfill_statements("price", "tmp") + list_backfill_statements("cost", "tmp2" if is_control else "tmp")
    with migrate_shards(context, 1, QUERY, statements):
        context.compare_rows("SELECT * FROM v", QUERY, timeout=6)


def check_view_is_created_during_backfill(context: Context, is_control: bool) -> None:
    statements, index = list_backfill_statements("price", "tmp"), 0 if is_control else 1
    with migrate_shards(context, 1, QUERY, statements[index:], statements[:index]):
        context.compare_rows("SELECT * FROM v", QUERY, timeout=6)


def check_backfilled_column_is_renamed(context: Context, is_control: bool) -> None:
    statements = list_backfill_statements("price", "tmp") + ([] if is_control else ["ALTER TABLE t RENAME price TO amount"])
    with migrate_shards(context, 1, QUERY, statements):
        context.compare_rows("SELECT price FROM v", "SELECT 100", timeout=6)


run_cases("view_loses_backfilled_column", check_temporary_name_is_reused, check_view_is_created_during_backfill,
          check_backfilled_column_is_renamed)
