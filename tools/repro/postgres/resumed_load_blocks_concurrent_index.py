#!/usr/bin/env python3
"""A load in chunks blocks CREATE INDEX CONCURRENTLY on any table of the source's database until the load ends.

A migration builds two indexes on an unpublished table during a load. The first ends the load, as documented, so the load
resumes in chunks. The second waits for the snapshot of the lock watchdog's own query. The control omits the first index.
"""

import time

from case_runner import Context, run_cases
from cluster import require, wait_until
from pgwire import SqlError
from postgres_source import repeat_action

BLOCKERS = ("SELECT left(b.query, 40) FROM pg_stat_activity a, pg_stat_activity b "
            "WHERE a.query LIKE 'CREATE INDEX%' AND b.pid = ANY (pg_blocking_pids(a.pid))")


def check_second_index(context: Context, is_control: bool) -> None:
    source = context.create_database("CREATE TABLE t (id int PRIMARY KEY)", "INSERT INTO t SELECT generate_series(1, 100000)",
                                     "CREATE TABLE unpublished (a int, b int)", publication="TABLE control, t")
    context.create_source(source, options="WITH (load_rows_per_second = 1000)")
    blocking_queries: set[object] = set()
    for column_name in "b" if is_control else "ab":
        wait_until(lambda: '"t": copying' in str(context.get_source_status()[0][2]), "table t is being copied")
        time.sleep(1)
        start_time = time.monotonic()
        try:
            with repeat_action(lambda: blocking_queries.update(context.execute_sql(BLOCKERS)), 3):
                context.execute_sql("SET statement_timeout = '20s'", f"CREATE INDEX CONCURRENTLY ON unpublished ({column_name})")
        except SqlError as error:
            require(False, f"the index on {column_name} was blocked: {error}; blocking_queries={blocking_queries}")
        context.notes.append(f"index_{column_name}_seconds={time.monotonic() - start_time:.1f}")
        time.sleep(3)


run_cases("resumed_load_blocks_concurrent_index", check_second_index)
