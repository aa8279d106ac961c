#!/usr/bin/env python3
"""With two shards, the grant on a dropped column exposes the ungranted column that takes its name. --control uses one shard."""

from case_runner import Context, run_cases
from cluster import get_micros
from pgwire import SqlError
from view_migration_cases import SETUP

INSUFFICIENT_PRIVILEGE = "42501"


def check_drop_and_rename(context: Context, is_control: bool) -> None:
    for _ in range(1 if is_control else 2):
        context.mirror_database(*SETUP)
    role = f"analyst_{get_micros()}"
    context.cluster.execute(f"CREATE ROLE {role}", f"GRANT SELECT (id, price) ON t TO {role}")
    for database in context.databases:
        for statement in ("ALTER TABLE t DROP price", "ALTER TABLE t RENAME cost TO price"):
            database.execute_sql(statement)
            context.compare_rows("SELECT id FROM t")
    context.compare_rows()
    try:
        rows = context.cluster.execute(f"SET ROLE {role}", "SELECT price FROM t").rows
    except SqlError as error:
        if error.sqlstate == INSUFFICIENT_PRIVILEGE:
            return
        raise
    raise AssertionError(f"the role read the values of column cost: rows={rows}")


run_cases("sharded_column_grant_moves", check_drop_and_rename)
