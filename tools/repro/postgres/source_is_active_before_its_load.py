#!/usr/bin/env python3
"""system.sources briefly shows a new source as active before its first load, so a script that waits for that state reads too early.

The control waits for the load before it polls.
"""

from case_runner import Context, run_cases
from cluster import require

SOURCE_COUNT = 30


def check_new_sources(context: Context, is_control: bool) -> None:
    early_rows = []
    with context.cluster.connect() as connection:
        for _ in range(SOURCE_COUNT):
            database = context.create_database("CREATE TABLE t (id int PRIMARY KEY)", "INSERT INTO t SELECT generate_series(1, 20000)")
            context.create_source(database)
            if is_control:
                context.query_mirror("SELECT count(*) FROM t")
            rows = []
            while not rows:
                rows = connection.execute("SELECT name, load_progress, change_count FROM system.sources WHERE state = 'active'").rows
            if "waiting for the source's running transactions" in (rows[0][1] or ""):
                early_rows += rows
            connection.execute(f"DROP SOURCE {rows[0][0]}")
    require(not early_rows, f"active before the load: early_rows={early_rows}")


run_cases("source_is_active_before_its_load", check_new_sources)
