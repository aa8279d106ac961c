#!/usr/bin/env python3
"""With 5,000 unpublished tables in its database, a source with one table and 100 commits a second misses max_staleness = 50ms.

Release 0.3.0 answers. The control has no unpublished tables.
"""

import time

from case_runner import Context, run_cases
from cluster import require
from pgwire import SqlError
from postgres_source import repeat_action

COLUMNS = ", ".join(f"c{index} int" for index in range(20))
QUERY_COUNT = 200


def check_large_catalog(context: Context, is_control: bool) -> None:
    context.mirror_database("CREATE TABLE t (id int PRIMARY KEY, n int)", "INSERT INTO t VALUES (1, 1)",
                            *(f"CREATE TABLE u{index} (id int PRIMARY KEY, {COLUMNS})" for index in range(0 if is_control else 5000)),
                            "VACUUM ANALYZE", publication="TABLE control, t")
    errors = []
    with context.source.open_connection() as writer, repeat_action(lambda: writer.execute("UPDATE t SET n = n + 1"), 0.01):
        time.sleep(5)
        for _ in range(QUERY_COUNT):
            try:
                context.cluster.execute("SELECT /*+ max_staleness(50ms) */ n FROM t")
            except SqlError as error:
                errors.append(error)
            time.sleep(0.03)
    context.notes.append(f"refused_count={len(errors)}")
    require(len(errors) < QUERY_COUNT / 2, f"{len(errors)} of {QUERY_COUNT} queries were refused: last_error={errors[-1:]}")


run_cases("unpublished_tables_raise_lag", check_large_catalog)
