#!/usr/bin/env python3
"""Two common migrations must not end a role's grants or break its view.

The control commits each statement of the backfill separately, and runs the rebuild in one transaction.
"""

import time

from case_runner import Context, run_cases
from cluster import require


def run_migration(context: Context, statements: list[str], is_atomic: bool, needs_confirmation: bool = False) -> None:
    context.mirror_database("CREATE TABLE t (id int PRIMARY KEY, price int)", "INSERT INTO t VALUES (1, 100)")
    context.cluster.execute("CREATE VIEW v AS SELECT price FROM t; CREATE ROLE analyst; GRANT SELECT ON t, v TO analyst")
    try:
        for statement in [";".join(statements)] if is_atomic else statements:
            context.execute_sql(statement)
            time.sleep(1.2)
        context.compare_rows()
        if needs_confirmation:
            context.cluster.execute(f"ALTER SOURCE {context.databases[0].name} CONFIRM TABLE t")
        rows = context.cluster.execute("SET ROLE analyst", "SELECT * FROM t", "SELECT * FROM v").rows
        require(rows == [("100",)], f"expected price=100: rows={rows}")
    finally:
        context.cluster.execute("DROP VIEW v; REVOKE SELECT ON t FROM analyst; DROP ROLE analyst")


def check_atomic_backfill(context: Context, is_control: bool) -> None:
    """Django, Rails, Alembic and Flyway run a migration in one transaction."""
    run_migration(context, ["ALTER TABLE t ADD price_new bigint", "UPDATE t SET price_new = price", "ALTER TABLE t DROP price",
                            "ALTER TABLE t RENAME price_new TO price"], not is_control)


def check_rebuilt_table(context: Context, is_control: bool) -> None:
    """The copy has no key, so it is never a mirrored table on which a role could get a grant. Its confirmation restores the grants and the view."""
    run_migration(context, ["CREATE TABLE rebuilt AS SELECT * FROM t",
                            "DROP TABLE t; ALTER TABLE rebuilt RENAME TO t; ALTER TABLE t ADD PRIMARY KEY (id)"], is_control, needs_confirmation=True)


run_cases("migration_breaks_view_or_grant", check_atomic_backfill, check_rebuilt_table)
