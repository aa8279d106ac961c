#!/usr/bin/env python3
"""A migration gives the enum label 'pro' to another value and is reverted. A view with that constant then selects other rows.

The source has the same view, which keeps its rows. The enum is in two tables; in the control it is in one.
"""

from case_runner import Context, run_cases

VIEW = "CREATE VIEW v AS SELECT id, plan FROM t WHERE plan = 'pro'"


def check_reverted_migration(context: Context, is_control: bool) -> None:
    context.mirror_database("CREATE TYPE plan AS ENUM ('free', 'pro', 'premium')", "CREATE TABLE t (id int PRIMARY KEY, plan plan)",
                            f"CREATE TABLE invoices (id int PRIMARY KEY, plan {'text' if is_control else 'plan'})",
                            "INSERT INTO t VALUES (1, 'free'), (2, 'pro'), (3, 'premium')", VIEW)
    context.cluster.execute(VIEW)
    try:
        context.check_ddl("ALTER TYPE plan RENAME VALUE 'pro' TO 'legacy'; ALTER TYPE plan RENAME VALUE 'premium' TO 'pro'")
        context.compare_rows("SELECT * FROM v")
        context.check_ddl("ALTER TYPE plan RENAME VALUE 'pro' TO 'premium'; ALTER TYPE plan RENAME VALUE 'legacy' TO 'pro'")
        context.compare_rows("SELECT * FROM v", ddl_timeout=5)
    finally:
        context.cluster.execute("DROP VIEW v")


def check_replaced_source(context: Context, is_control: bool) -> None:
    """The value is renamed again after its source was replaced. The control keeps the source."""
    source = context.mirror_database("CREATE TYPE plan AS ENUM ('pro', 'premium')", "CREATE TABLE t (id int PRIMARY KEY, plan plan)",
                                     "INSERT INTO t VALUES (2, 'pro'), (3, 'premium')", VIEW)
    context.cluster.execute(VIEW)
    try:
        context.check_ddl("ALTER TYPE plan RENAME VALUE 'pro' TO 'legacy'; ALTER TYPE plan RENAME VALUE 'premium' TO 'pro'")
        if not is_control:
            context.cluster.execute(f"DROP SOURCE {source.name}")
            context.create_source(source)
        context.compare_rows("SELECT * FROM v")
        context.check_ddl("ALTER TYPE plan RENAME VALUE 'legacy' TO 'retired'")
        context.compare_rows("SELECT * FROM v", ddl_timeout=5)
    finally:
        context.cluster.execute("DROP VIEW v")


run_cases("reverted_enum_rename_changes_view", check_reverted_migration, check_replaced_source)
