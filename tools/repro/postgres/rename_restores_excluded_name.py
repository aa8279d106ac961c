#!/usr/bin/env python3
"""A column or a table that was dropped on the mirror is mirrored again once the source renames a copy to its name.

The control runs each migration in one transaction.
"""

import time

from case_runner import Context, run_cases
from cluster import require


def run_migration(context: Context, is_control: bool, exclusion: str, *statements: str) -> None:
    context.mirror_database("CREATE TABLE t (id int PRIMARY KEY, card_number text)", "INSERT INTO t VALUES (1, '4111')",
                            "CREATE TABLE token (id text PRIMARY KEY)", "INSERT INTO token VALUES ('secret')")
    context.cluster.execute(exclusion)
    for statement in [";".join(statements)] if is_control else statements:
        context.execute_sql(statement)
        time.sleep(1.2)


def check_column(context: Context, is_control: bool) -> None:
    run_migration(context, is_control, "ALTER TABLE t DROP card_number", "ALTER TABLE t ADD copy text; UPDATE t SET copy = card_number",
                  "ALTER TABLE t DROP card_number; ALTER TABLE t RENAME copy TO card_number")
    context.compare_rows("SELECT * FROM t", "SELECT id FROM t")


def check_table(context: Context, is_control: bool) -> None:
    run_migration(context, is_control, "DROP TABLE IF EXISTS token",
                  "CREATE TABLE copy (LIKE token INCLUDING ALL); INSERT INTO copy TABLE token",
                  "DROP TABLE token; ALTER TABLE copy RENAME TO token")
    if context.query_mirror("SELECT 1 FROM pg_tables, t WHERE tablename = 'token'"):
        require(False, f"table token is mirrored again: rows={context.query_mirror('SELECT * FROM token')}")


run_cases("rename_restores_excluded_name", check_column, check_table)
