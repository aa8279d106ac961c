#!/usr/bin/env python3
"""A load that takes 5 s loses its connection after every 3 s of copying. It must still end. The control has no interruption."""

import time

from case_runner import Context, run_cases
from cluster import require, wait_until

MAX_INTERRUPTION_COUNT = 5


def interrupt_load(context: Context, is_control: bool, key_type: str) -> None:
    source = context.create_database("CREATE EXTENSION citext", f"CREATE TABLE t (id {key_type} PRIMARY KEY)",
                                     "INSERT INTO t SELECT generate_series(1, 10000)")
    context.create_source(source, options="WITH (load_rows_per_second = 2000)")

    def is_copying() -> bool:
        return '"t": copying' in (context.get_source_status()[0][2] or "")

    interruption_count = 0
    while not is_control:
        wait_until(is_copying, "table t is being copied", 60)
        time.sleep(3)
        if not is_copying():
            break
        interruption_count += 1
        require(interruption_count < MAX_INTERRUPTION_COUNT, f"the load has not ended after {interruption_count=}")
        context.execute_sql("SELECT pg_terminate_backend(pid) FROM pg_locks WHERE locktype = 'advisory'")
        wait_until(lambda: not is_copying(), "the load has stopped")
        if context.get_source_status()[0][0] == "active":
            break
    context.compare_rows(timeout=30)


def check_text_key(context: Context, is_control: bool) -> None:
    interrupt_load(context, is_control, "text")


def check_citext_key(context: Context, is_control: bool) -> None:
    interrupt_load(context, is_control, "citext")


def check_regclass_key(context: Context, is_control: bool) -> None:
    interrupt_load(context, is_control, "regclass")


run_cases("interrupted_load_never_ends", check_text_key, check_citext_key, check_regclass_key)
