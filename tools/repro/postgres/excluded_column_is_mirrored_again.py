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


def require_hidden_value(context: Context, migration: str) -> None:
    context.execute_sql(migration)
    context.query_mirror("TABLE control")
    for table, in context.cluster.execute("SELECT tablename FROM pg_tables WHERE tablename IN ('t', 'archive')").rows:
        try:
            rows = context.query_mirror(f"TABLE {table}", 6)
        except CaseFailure as failure:
            require(table == "archive" and "excluded columns" in str(failure), str(failure))
        else:
            require("secret" not in str(rows), f"{table=} has the dropped column tax_id: {rows=}")


def require_exclusion_beside_parent(context: Context, parent_definition: str, *migrations: str, publication: str = "ALL TABLES") -> None:
    """After each migration, no table may return the excluded value. The parent may fail instead."""
    context.mirror_database("CREATE TABLE t (id int PRIMARY KEY, tax_id text)", "INSERT INTO t VALUES (1, 'secret')",
                            f"CREATE TABLE archive {parent_definition}", publication=publication)
    context.cluster.execute("ALTER TABLE t DROP tax_id")
    for migration in migrations:
        require_hidden_value(context, migration)


def check_detached_again(context: Context, is_control: bool) -> None:
    require_exclusion_beside_parent(context, "(LIKE t INCLUDING ALL) PARTITION BY RANGE (id)", "ALTER TABLE archive ATTACH PARTITION t DEFAULT",
                                    *["ALTER TABLE archive DETACH PARTITION t"] * (not is_control))


def check_renamed_with_attach(context: Context, is_control: bool) -> None:
    require_exclusion_beside_parent(context, "(LIKE t INCLUDING ALL) PARTITION BY RANGE (id)", "ALTER TABLE archive ATTACH PARTITION t DEFAULT"
                                    + "; ALTER TABLE archive RENAME tax_id TO tax_number" * (not is_control))


def check_merged_column(context: Context, is_control: bool) -> None:
    require_exclusion_beside_parent(context, "(id int PRIMARY KEY)", "ALTER TABLE t INHERIT archive",
                                    f"ALTER TABLE archive ADD {'note' if is_control else 'tax_id'} text")


def require_exclusion_after_absence(context: Context, is_control: bool, *migrations: str) -> None:
    """The parent fails for t before the migrations, which the control omits. The last one publishes the rows of t again."""
    *absence, publication = ("SELECT",) if is_control else migrations
    require_exclusion_beside_parent(context, "(LIKE t INCLUDING ALL) PARTITION BY RANGE (id)",
                                    "ALTER TABLE archive ATTACH PARTITION t DEFAULT; ALTER PUBLICATION mirror DROP TABLE t",
                                    publication="TABLE control, t, archive")
    for migration in absence:
        context.execute_sql(migration)
        context.query_mirror("TABLE control")
    require_hidden_value(context, publication)


def check_unpublished_member(context: Context, is_control: bool) -> None:
    require_exclusion_after_absence(context, is_control, "ALTER TABLE archive DETACH PARTITION t", "ALTER PUBLICATION mirror ADD TABLE t")


def check_unpublished_parent(context: Context, is_control: bool) -> None:
    require_exclusion_after_absence(context, is_control, "ALTER PUBLICATION mirror DROP TABLE archive", "ALTER PUBLICATION mirror ADD TABLE archive")


run_cases("excluded_column_is_mirrored_again", check_detached_partition, check_renamed_and_replaced_table, check_existing_parent,
          check_detached_again, check_renamed_with_attach, check_merged_column, check_unpublished_member, check_unpublished_parent)
