#!/usr/bin/env python3
"""A server that revokes pg_sleep or pg_terminate_backend from PUBLIC passes the check of CREATE SOURCE, but never loads.

Release 0.3.0 needs no pg_sleep. A refusal of CREATE SOURCE that names the function passes. --control revokes nothing.
"""

from case_runner import CaseFailure, Context, run_cases
from cluster import get_micros


def mirror_without_function(context: Context, is_control: bool, function_name: str) -> None:
    role = f"mirror_{get_micros()}"
    database = context.create_database("CREATE TABLE t (id int PRIMARY KEY)", "INSERT INTO t VALUES (1)",
                                       f"CREATE ROLE {role} LOGIN REPLICATION IN ROLE pg_read_all_data")
    if not is_control:
        database.execute_sql(f"REVOKE EXECUTE ON FUNCTION {function_name} FROM PUBLIC")
    try:
        context.create_source(database, role)
    except CaseFailure as failure:
        if function_name in str(failure):
            return
        raise
    context.compare_rows()


def check_pg_sleep(context: Context, is_control: bool) -> None:
    mirror_without_function(context, is_control, "pg_sleep")


def check_pg_terminate_backend(context: Context, is_control: bool) -> None:
    mirror_without_function(context, is_control, "pg_terminate_backend")


run_cases("revoked_function_stops_source", check_pg_sleep, check_pg_terminate_backend)
