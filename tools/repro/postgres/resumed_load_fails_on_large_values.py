#!/usr/bin/env python3
"""A load that was interrupted once must end while updates omit TOASTed values. The control updates no key."""

import random

from case_runner import Context, run_cases
from postgres_source import repeat_action
from resumed_load_cases import ROW_COUNT, ROWS, start_resumed_load

LARGE_TEXT = "(SELECT string_agg(md5(n || '/' || part), '') FROM generate_series(1, 75) part)"


def load_under_updates(context: Context, is_control: bool, assignment: str, *statements: str) -> None:
    start_resumed_load(context, False, *statements)
    assignment = "n = n" if is_control else assignment
    with repeat_action(lambda: context.execute_sql(f"UPDATE t SET {assignment} WHERE n = {random.randint(1, ROW_COUNT)}"), 0.1):
        context.query_mirror("SELECT count(*) FROM t", 45)
    context.compare_rows()


def check_updated_key(context: Context, is_control: bool) -> None:
    load_under_updates(context, is_control, "id = gen_random_uuid()", "CREATE TABLE t (id uuid PRIMARY KEY, n int, body text)",
                       f"INSERT INTO t SELECT gen_random_uuid(), n, {LARGE_TEXT} {ROWS}")


def check_full_identity(context: Context, is_control: bool) -> None:
    load_under_updates(context, is_control, "id = gen_random_uuid()", "CREATE TABLE t (id uuid PRIMARY KEY, n int, body text)",
                       "ALTER TABLE t REPLICA IDENTITY FULL", f"INSERT INTO t SELECT gen_random_uuid(), n, {LARGE_TEXT} {ROWS}")


def check_large_key(context: Context, is_control: bool) -> None:
    load_under_updates(context, is_control, "v = v + 1", "CREATE TABLE t (id text PRIMARY KEY, n int, v int)",
                       f"INSERT INTO t SELECT {LARGE_TEXT}, n, 0 {ROWS}")


run_cases("resumed_load_fails_on_large_values", check_updated_key, check_full_identity, check_large_key)
