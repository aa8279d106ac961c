#!/usr/bin/env python3
"""A load that takes 5 s loses its connection after every 3 s of copying. It must still end. The control has no interruption."""

import time

from case_runner import Context, run_cases
from cluster import require, wait_until
from postgres_source import repeat_action

MAX_INTERRUPTION_COUNT = 5


def interrupt_load(context: Context, is_control: bool, key_type: str) -> None:
    source = context.create_database("CREATE EXTENSION citext", f"CREATE TABLE t (id {key_type} PRIMARY KEY)",
                                     "INSERT INTO t SELECT generate_series(1, 10000)")
    context.create_source(source, options="WITH (load_rows_per_second = 2000)")
    interrupt_until_loaded(context, is_control)
    context.compare_rows(timeout=30)


def interrupt_until_loaded(context: Context, is_control: bool) -> None:
    def is_copying() -> bool:
        return '"t": copying' in (context.get_source_status()[0][2] or "")

    interruption_count = 0
    while not is_control:
        # If an interruption follows the last chunk, the source is still loading, but does not copy again.
        wait_until(lambda: is_copying() or (interruption_count > 0 and context.get_source_status()[0][0] == "active"),
                   "table t is being copied, or its interrupted load has ended", 60)
        time.sleep(3)
        if not is_copying():
            break
        interruption_count += 1
        require(interruption_count < MAX_INTERRUPTION_COUNT, f"the load has not ended after {interruption_count=}")
        context.execute_sql("SELECT pg_terminate_backend(pid) FROM pg_locks WHERE locktype = 'advisory'")
        wait_until(lambda: not is_copying(), "the load has stopped")


def check_text_key(context: Context, is_control: bool) -> None:
    interrupt_load(context, is_control, "text")


def check_citext_key(context: Context, is_control: bool) -> None:
    interrupt_load(context, is_control, "citext")


def check_regclass_key(context: Context, is_control: bool) -> None:
    interrupt_load(context, is_control, "regclass")


def check_changing_keys(context: Context, is_control: bool) -> None:
    """Each second, 200 transactions each move a row with a TOASTed value below all other keys."""
    source = context.create_database("CREATE TABLE t (id int PRIMARY KEY, body text)", "ALTER TABLE t ALTER body SET STORAGE EXTERNAL",
                                     "INSERT INTO t SELECT n, repeat('x', 2100) FROM generate_series(1, 10000) n")
    context.create_source(source, options="WITH (load_rows_per_second = 2000)")
    script = ("DO $$ BEGIN SET synchronous_commit = off; FOR n IN 1..200 LOOP "
              "UPDATE t SET id = (SELECT min(id) - 1 FROM t) WHERE id = (SELECT max(id) FROM t); COMMIT; END LOOP; END $$")
    with repeat_action(lambda: context.execute_sql(script), 1):
        interrupt_until_loaded(context, is_control)
        context.query_mirror("SELECT count(*) FROM t", 30)
    context.compare_rows("SELECT id, length(body) FROM t")


run_cases("interrupted_load_never_ends", check_text_key, check_citext_key, check_regclass_key, check_changing_keys)
