#!/usr/bin/env python3
"""A view's enum constant is its label, so RENAME VALUE on the source makes the view fail, or select other rows.

The source has the same view, which keeps its rows. The control renames a label that the view does not use.
"""

from case_runner import Context, run_cases

VIEW = "CREATE VIEW v AS SELECT id FROM t WHERE plan = 'pro'"


def compare_view(context: Context, is_control: bool, reuses_label: bool) -> None:
    context.mirror_database("CREATE TYPE plan AS ENUM ('free', 'pro')", "CREATE TABLE t (id int PRIMARY KEY, plan plan)",
                            "INSERT INTO t VALUES (1, 'free'), (2, 'pro')", VIEW)
    label = "free" if is_control else "pro"
    context.cluster.execute(VIEW)
    try:
        context.check_ddl(f"ALTER TYPE plan RENAME VALUE '{label}' TO 'legacy'")
        if reuses_label:
            context.check_ddl(f"ALTER TYPE plan ADD VALUE '{label}'", f"INSERT INTO t VALUES (3, '{label}')")
        context.compare_rows("SELECT * FROM v", timeout=3)
    finally:
        context.cluster.execute("DROP VIEW v")


def check_renamed_label(context: Context, is_control: bool) -> None:
    compare_view(context, is_control, False)


def check_reused_label(context: Context, is_control: bool) -> None:
    compare_view(context, is_control, True)


run_cases("view_enum_constant_follows_label", check_renamed_label, check_reused_label)
