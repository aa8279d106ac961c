#!/usr/bin/env python3
"""A mirrored table that its source attaches to a new partitioned table silently loses that source's rows.

The table keeps its name and rows on the source. The control creates the partitioned table and attaches nothing.
"""

import time

from case_runner import Context, compare_or_accept_refusal, run_cases

SETUP = ("CREATE TABLE t (id int PRIMARY KEY, amount int)", "INSERT INTO t VALUES (1, 5)")


def attach_table(context: Context, is_control: bool) -> None:
    context.execute_sql("CREATE TABLE parent (LIKE t INCLUDING ALL) PARTITION BY RANGE (id);"
                        + ("" if is_control else "ALTER TABLE parent ATTACH PARTITION t FOR VALUES FROM (0) TO (100)"))
    time.sleep(1)


def check_one_shard_with_view(context: Context, is_control: bool) -> None:
    context.mirror_database(*SETUP)
    context.cluster.execute("CREATE VIEW v AS SELECT * FROM t")
    try:
        attach_table(context, is_control)
        compare_or_accept_refusal(context, "SELECT * FROM v", source_sql="SELECT * FROM t", timeout=3)
    finally:
        context.cluster.execute("DROP VIEW v")


def check_two_shards(context: Context, is_control: bool) -> None:
    for _ in range(2):
        context.mirror_database(*SETUP)
    attach_table(context, is_control)
    compare_or_accept_refusal(context, timeout=3)


run_cases("attached_table_reads_empty", check_one_shard_with_view, check_two_shards)
