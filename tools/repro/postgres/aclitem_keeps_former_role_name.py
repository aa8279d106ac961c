#!/usr/bin/env python3
"""Through any migration, a table equals its PostgreSQL source, or queries on it fail.

An aclitem stores the OIDs of roles and prints their names, so renaming a role changes its text without a change in the stream.
The control renames a role that no row names.
"""

from case_runner import run_cases
from postgres_source import Context


def check_renamed_role(context: Context, is_control: bool) -> None:
    context.mirror_database("CREATE ROLE reader", "CREATE ROLE unrelated", "CREATE TABLE t (id int PRIMARY KEY, privileges aclitem[])",
                            "INSERT INTO t VALUES (1, '{reader=r/livemirror}')")
    context.compare_rows()
    context.execute_sql(f"ALTER ROLE {'unrelated' if is_control else 'reader'} RENAME TO analyst")
    context.compare_rows(timeout=60, ddl_timeout=20)


def check_renamed_bootstrap_role(context: Context, is_control: bool) -> None:
    """The role that initdb creates has an OID below those of user objects. A new role takes its name, for later connections."""
    context.use_private_server()
    context.mirror_database("CREATE ROLE administrator SUPERUSER LOGIN", "CREATE TABLE t (id int PRIMARY KEY, privilege aclitem)",
                            "CREATE TABLE owner (id int PRIMARY KEY, name regrole)", "INSERT INTO t VALUES (1, '=r/livemirror')",
                            "INSERT INTO owner VALUES (1, 'livemirror')")
    context.compare_rows()
    context.execute_sql("DO $$ BEGIN END $$" if is_control else "SET SESSION AUTHORIZATION administrator; "
                        "ALTER ROLE livemirror RENAME TO bootstrap; CREATE ROLE livemirror SUPERUSER LOGIN")
    context.compare_rows("SELECT * FROM owner", timeout=60, ddl_timeout=20)
    context.compare_rows(timeout=60, ddl_timeout=20)


if __name__ == "__main__":
    run_cases("aclitem_keeps_former_role_name", check_renamed_role, check_renamed_bootstrap_role)
