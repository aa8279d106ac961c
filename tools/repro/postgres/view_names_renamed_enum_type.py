#!/usr/bin/env python3
"""A view resolves an enum's name on each read. It fails after the source renames that type, or uses the name's next type."""

from case_runner import Context, run_cases

SETUP = ("CREATE TYPE priority AS ENUM ('low', 'high'); CREATE TABLE t (id int PRIMARY KEY, priority priority);"
         "INSERT INTO t VALUES (1, 'low'), (2, 'high')")


def compare_view(context: Context, query: str, *statements: str) -> None:
    context.mirror_database(SETUP, f"CREATE VIEW report AS {query}")
    context.cluster.execute(f"CREATE VIEW report AS {query}")
    try:
        context.execute_sql(*statements, "INSERT INTO t VALUES (3, 'high')")
        context.compare_rows()
        context.compare_rows("SELECT * FROM report", timeout=5)
    finally:
        context.cluster.execute("DROP VIEW report")


def check_renamed_type(context: Context, is_control: bool) -> None:
    statements = [] if is_control else ["ALTER TYPE priority RENAME TO parcel_priority"]
    compare_view(context, "SELECT id FROM t WHERE priority = 'high'::priority", *statements)


def check_reused_type_name(context: Context, is_control: bool) -> None:
    statements = [] if is_control else [
        "ALTER TYPE priority RENAME TO parcel_priority", "CREATE TYPE priority AS ENUM ('minor', 'major')",
        "CREATE TABLE ticket (id int PRIMARY KEY, priority priority)"]
    compare_view(context, "SELECT label, count(id) FROM unnest(enum_range(NULL::priority)::text[]) label "
                          "LEFT JOIN t ON priority::text = label GROUP BY label", *statements)


run_cases("view_names_renamed_enum_type", check_renamed_type, check_reused_type_name)
