#!/usr/bin/env python3
"""A correlated subquery on a view that filters rows scans the whole view for each outer row. Release 0.3.0 prunes row groups.

The query may take MAX_SLOWDOWN times as long as with the view's text inlined. The control's view has no filter.
"""

import time

from case_runner import Context, run_cases
from cluster import require

MAX_SLOWDOWN = 4
QUERY = "SELECT sum((SELECT e.id FROM {} e WHERE e.id > t.id AND e.id < t.id + 100 ORDER BY amount, e.id LIMIT 1)) FROM t"


def check_range_lookup(context: Context, is_control: bool) -> None:
    context.mirror_database("CREATE TABLE events (id int, amount int)", "INSERT INTO events SELECT i, i % 1000 FROM generate_series(1, 3000000) i",
                            "ALTER TABLE events ADD PRIMARY KEY (id)",
                            "CREATE TABLE t (id int PRIMARY KEY)", "INSERT INTO t SELECT generate_series(1, 1000)")
    context.compare_rows("SELECT count(*) FROM events", timeout=60)
    view_query = "SELECT * FROM events" + ("" if is_control else " WHERE amount > 0")
    context.cluster.execute(f"CREATE VIEW v AS {view_query}")

    def measure_seconds(relation: str) -> float:
        start_time = time.monotonic()
        context.cluster.execute("SET statement_timeout = '25s'", QUERY.format(relation))
        return round(time.monotonic() - start_time, 2)

    try:
        inline_seconds, view_seconds = (min(measure_seconds(relation) for _ in range(2)) for relation in (f"({view_query})", "v"))
    finally:
        context.cluster.execute("DROP VIEW v")
    context.notes.append(f"{inline_seconds=} {view_seconds=}")
    require(view_seconds <= MAX_SLOWDOWN * inline_seconds, context.notes[-1])


run_cases("correlated_subquery_rescans_view", check_range_lookup)
