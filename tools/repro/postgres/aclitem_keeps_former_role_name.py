#!/usr/bin/env python3
"""Through any migration, a table equals its PostgreSQL source, or queries on it fail.

An aclitem stores the OIDs of roles and prints their names, so renaming a role changes its text without a change in the stream. The
connector follows that only for the types whose names start with `reg`. The control renames a role that no row names.
"""

import time

from case_runner import run_cases
from postgres_source import Context


def check_renamed_role(context: Context, is_control: bool) -> None:
    context.mirror_database("CREATE ROLE reader", "CREATE ROLE unrelated", "CREATE TABLE t (id int PRIMARY KEY, privileges aclitem[])",
                            "INSERT INTO t VALUES (1, '{reader=r/livemirror}')")
    context.compare_rows()
    context.execute_sql(f"ALTER ROLE {'unrelated' if is_control else 'reader'} RENAME TO analyst")
    time.sleep(3)
    context.compare_rows(ddl_timeout=8)


if __name__ == "__main__":
    run_cases("aclitem_keeps_former_role_name", check_renamed_role)
