#!/usr/bin/env python3
"""A replicated commit whose origin's clock is 3 s ahead makes snapshots claim commits that they lack.

The source's and the mirror's clocks are right. The script sets the origin's timestamp as a subscription's worker does.
The control's origin has a right clock.
"""

import time

from case_runner import Context, run_cases
from cluster import get_micros, require


def check_future_origin(context: Context, is_control: bool) -> None:
    context.mirror_database("CREATE TABLE t (id int PRIMARY KEY)", "SELECT pg_replication_origin_create('upstream')")
    context.execute_sql("SELECT pg_replication_origin_session_setup('upstream')",
                        f"BEGIN; SELECT pg_replication_origin_xact_setup('0/1', now() + '{0 if is_control else 3} s'); "
                        "INSERT INTO control VALUES (1); COMMIT", "SELECT pg_replication_origin_session_reset()")
    time.sleep(0.3)
    missing_count = 0
    with context.source.open_connection() as writer:
        for row_id in range(20):
            writer.execute(f"INSERT INTO t VALUES ({row_id})")
            missing_count += not context.cluster.query_at(get_micros(), f"SELECT 1 FROM t WHERE id = {row_id}").rows
    context.execute_sql("SELECT pg_replication_origin_drop('upstream')")
    require(not missing_count, f"{missing_count} of 20 queries lacked a commit before their min_snapshot_timestamp")


run_cases("origin_timestamp_hides_later_commits", check_future_origin)
