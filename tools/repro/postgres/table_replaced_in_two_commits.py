#!/usr/bin/env python3
"""A table is renamed, and a later commit creates a new one with its name, as psql without BEGIN does.

The mirror's views silently stay on the old table, a column that was dropped on the mirror is copied again, and a reference
table returns each row once per shard. The control runs both statements in one transaction.
"""

import time

from case_runner import Context, run_cases
from cluster import require

SETUP = ("CREATE TABLE t (id int PRIMARY KEY, amount int, card_number text)", "INSERT INTO t VALUES (1, 5, '4111')")
STATEMENTS = ("ALTER TABLE t RENAME TO t_old", "CREATE TABLE t (LIKE t_old INCLUDING ALL); INSERT INTO t SELECT * FROM t_old")


def replace_table(context: Context, is_control: bool) -> None:
    for database in context.databases:
        for statement in [";".join(STATEMENTS)] if is_control else STATEMENTS:
            database.execute_sql(statement)
            time.sleep(1.2)
        database.execute_sql("UPDATE t SET amount = 6")
    context.query_mirror("SELECT amount FROM t")


def check_view(context: Context, is_control: bool) -> None:
    context.mirror_database(*SETUP)
    context.cluster.execute("CREATE VIEW v AS SELECT amount FROM t")
    try:
        replace_table(context, is_control)
        context.compare_rows("SELECT * FROM v", "SELECT amount FROM t")
    finally:
        context.cluster.execute("DROP VIEW v")


def check_excluded_column(context: Context, is_control: bool) -> None:
    context.mirror_database(*SETUP)
    context.cluster.execute("ALTER TABLE t DROP card_number")
    replace_table(context, is_control)
    context.compare_rows("SELECT * FROM t", "SELECT id, amount FROM t")


def check_reference_table(context: Context, is_control: bool) -> None:
    for _ in range(2):
        context.mirror_database(*SETUP)
    context.cluster.execute("ALTER TABLE t SET REFERENCE SOURCE shard_1")
    try:
        replace_table(context, is_control)
        rows = context.query_mirror("SELECT amount FROM t")
        require(rows == [("6",)], f"expected only the reference source's row: rows={rows}")
    finally:
        for name, in context.cluster.execute("SELECT table_name FROM system.reference_tables").rows:
            context.cluster.execute(f"ALTER TABLE {name} DROP REFERENCE SOURCE")


run_cases("table_replaced_in_two_commits", check_view, check_excluded_column, check_reference_table)
