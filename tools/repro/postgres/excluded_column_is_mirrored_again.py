#!/usr/bin/env python3
"""A column that was dropped on the mirror is copied again when its rows get a new mirrored table.

The control drops the column on the source instead of on the mirror.
"""

import time

from case_runner import Context, run_cases
from cluster import require
from postgres_source import CaseFailure


def require_exclusion(context: Context, is_control: bool, migration: str) -> None:
    (context.execute_sql if is_control else context.cluster.execute)("ALTER TABLE t DROP COLUMN tax_id")
    time.sleep(1.2)
    context.execute_sql(migration)
    time.sleep(1.2)
    context.compare_rows("SELECT id FROM archive")
    rows = context.query_mirror("SELECT * FROM archive")
    require(rows == [("1",)], f"table archive has the dropped column tax_id: rows={rows}")


def check_detached_partition(context: Context, is_control: bool) -> None:
    context.mirror_database("CREATE TABLE t (id int PRIMARY KEY, tax_id text) PARTITION BY RANGE (id)",
                            "CREATE TABLE archive PARTITION OF t FOR VALUES FROM (0) TO (10)",
                            "INSERT INTO t VALUES (1, 'secret')")
    require_exclusion(context, is_control, "ALTER TABLE t DETACH PARTITION archive")


def check_renamed_and_replaced_table(context: Context, is_control: bool) -> None:
    context.mirror_database("CREATE TABLE t (id int PRIMARY KEY, tax_id text)", "INSERT INTO t VALUES (1, 'secret')")
    require_exclusion(context, is_control, "ALTER TABLE t RENAME TO archive; CREATE TABLE t (LIKE archive INCLUDING ALL)")


def check_existing_parent(context: Context, is_control: bool) -> None:
    """The parent may fail until the column is dropped from it too. The control drops it there first."""
    context.mirror_database("CREATE TABLE t (id int PRIMARY KEY, tax_id text)", "INSERT INTO t VALUES (1, 'secret')",
                            "CREATE TABLE archive (LIKE t INCLUDING ALL) PARTITION BY RANGE (id)")
    context.cluster.execute("ALTER TABLE t DROP tax_id", *["ALTER TABLE archive DROP tax_id"] * is_control)
    context.execute_sql("ALTER TABLE archive ATTACH PARTITION t DEFAULT", "INSERT INTO t VALUES (2, 'secret')")
    try:
        rows = context.query_mirror("SELECT * FROM archive ORDER BY id", 6)
    except CaseFailure as failure:
        require(not is_control and "excluded columns" in str(failure), str(failure))
        context.cluster.execute("ALTER TABLE archive DROP tax_id")
        rows = context.query_mirror("SELECT * FROM archive ORDER BY id")
    require(rows == [("1",), ("2",)], f"table archive has the dropped column tax_id: rows={rows}")


run_cases("excluded_column_is_mirrored_again", check_detached_partition, check_renamed_and_replaced_table, check_existing_parent)
