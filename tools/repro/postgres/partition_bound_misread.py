#!/usr/bin/env python3
"""The bound of a dropped partition is evaluated with the mirrored column's collation or scale, and selects other rows."""

import time

from case_runner import Context, run_cases


def check_collation(context: Context, is_control: bool) -> None:
    """The partition key has COLLATE "C", and the column an ICU collation. In the control both have "C"."""
    collation = "C" if is_control else "en-x-icu"
    context.mirror_database(
        f'CREATE TABLE t (name text COLLATE "{collation}" NOT NULL) PARTITION BY RANGE (name COLLATE "C")',
        "CREATE TABLE t_upper PARTITION OF t FOR VALUES FROM ('A') TO ('Z')",
        "CREATE TABLE t_lower PARTITION OF t FOR VALUES FROM ('a') TO ('z')",
        'CREATE UNIQUE INDEX t_name ON t (name COLLATE "C")', "ALTER TABLE t REPLICA IDENTITY USING INDEX t_name",
        "ALTER TABLE t_upper REPLICA IDENTITY FULL", "ALTER TABLE t_lower REPLICA IDENTITY FULL",
        "INSERT INTO t VALUES ('Bob'), ('ann'), ('bob')")
    context.check_ddl("DROP TABLE t_upper")


def check_wider_key(context: Context, is_control: bool) -> None:
    """The first shard's key is numeric(12,2), and the second's is an integer. In the control the first is a bigint."""
    context.mirror_database(f"CREATE TABLE t (id {'bigint' if is_control else 'numeric(12,2)'} PRIMARY KEY)")
    shard = context.mirror_database(
        "CREATE TABLE t (id int PRIMARY KEY) PARTITION BY RANGE (id)",
        "CREATE TABLE t_1 PARTITION OF t FOR VALUES FROM (0) TO (100)",
        "CREATE TABLE t_2 PARTITION OF t FOR VALUES FROM (100) TO (200000)", "INSERT INTO t SELECT generate_series(1, 150000)")
    context.compare_rows("SELECT count(*) FROM t HAVING count(*) > 0")
    with context.monitor_query("SELECT count(*) FROM t", ("150000",), ("99",), ("100",)):
        shard.execute_sql("DROP TABLE t_2")
        time.sleep(0.2)
        shard.execute_sql("INSERT INTO t VALUES (0)")
        time.sleep(3)
    context.compare_rows("SELECT id::int FROM t")


run_cases("partition_bound_misread", check_collation, check_wider_key)
