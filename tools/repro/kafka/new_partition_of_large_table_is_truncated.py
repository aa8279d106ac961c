#!/usr/bin/env python3
"""P3, P283: one subtransaction creates, fills and truncates a partition of a table above max_counted_pages, which the heartbeat does not count.

The table must equal PostgreSQL's, or its queries must fail. `--control` omits the TRUNCATE.
"""

from ddl_between_heartbeats_is_missed import Case, Outcome, check_truncated, run_cases


def check_large_truncated(case: Case) -> Outcome:
    return check_truncated(case)


run_cases("new_partition_of_large_table_is_truncated", [check_large_truncated])
