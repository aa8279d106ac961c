#!/usr/bin/env python3
"""After an enum rename is reverted, a definition that a view has not seen gives its constant the reverted label, and so other rows.

The control leaves out the rename and its reversal.
"""

from collections.abc import Iterator
from contextlib import contextmanager

from case_runner import Context, compare_or_accept_refusal, run_cases

QUERY = "SELECT id, plan FROM t WHERE plan = 'premium'"


@contextmanager
def check_view_after_block(context: Context, is_control: bool) -> Iterator[None]:
    context.mirror_database("CREATE TYPE plan AS ENUM ('free', 'pro', 'premium')", "CREATE TABLE t (id int PRIMARY KEY, plan plan)",
                            "INSERT INTO t VALUES (2, 'pro'), (3, 'premium')")
    context.cluster.execute(f"CREATE VIEW v AS {QUERY}")
    try:
        if not is_control:
            context.check_ddl("ALTER TYPE plan RENAME VALUE 'pro' TO 'legacy'; ALTER TYPE plan RENAME VALUE 'premium' TO 'pro'")
            context.check_ddl("ALTER TYPE plan RENAME VALUE 'pro' TO 'premium'; ALTER TYPE plan RENAME VALUE 'legacy' TO 'pro'")
        context.compare_rows("SELECT * FROM v", QUERY)
        yield
        compare_or_accept_refusal(context, "SELECT * FROM v", source_sql=QUERY, ddl_timeout=3)
    finally:
        context.cluster.execute("DROP VIEW v")


def check_recreated_type(context: Context, is_control: bool) -> None:
    """PostgreSQL cannot drop an enum value, so a migration replaces the type."""
    with check_view_after_block(context, is_control):
        context.check_ddl("ALTER TYPE plan RENAME TO plan_old; CREATE TYPE plan AS ENUM ('pro', 'premium'); "
                          "ALTER TABLE t ALTER plan TYPE plan USING plan::text::plan; DROP TYPE plan_old")


def check_replaced_source(context: Context, is_control: bool) -> None:
    with check_view_after_block(context, is_control):
        context.cluster.execute(f"DROP SOURCE {context.source.name}")
        context.execute_sql("ALTER TYPE plan ADD VALUE 'team'")
        context.create_source(context.source)


run_cases("recreated_enum_uses_reverted_label", check_recreated_type, check_replaced_source)
