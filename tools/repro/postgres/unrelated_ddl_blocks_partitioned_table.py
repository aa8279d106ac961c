#!/usr/bin/env python3
"""Creating an unrelated, unpublished table makes a partitioned table refuse its earlier snapshots with 55000.

That fails as_of_timestamp, which Trino's splits use, and every query while another shard is down. Release 0.3.0 answers.
The control's new table has no defaults.
"""

import time

from case_runner import Context, run_cases
from cluster import require

SETUP = ("CREATE TABLE t (id int PRIMARY KEY, amount int, note text) PARTITION BY RANGE (id)",
         "CREATE TABLE p1 PARTITION OF t FOR VALUES FROM (0) TO (10)", "INSERT INTO t VALUES (1, 5)")


def create_unrelated_table(context: Context, is_control: bool) -> None:
    context.execute_sql("CREATE TABLE job (job_id bigint PRIMARY KEY, state text, created_at timestamptz)" if is_control else
                        "CREATE TABLE job (job_id bigserial PRIMARY KEY, state text DEFAULT 'new', created_at timestamptz DEFAULT now())",
                        "ALTER TABLE job ADD attempt_count int")
    time.sleep(2)


def check_shard_is_down(context: Context, is_control: bool) -> None:
    context.mirror_database(*SETUP, publication="TABLE control, t")
    server = context.use_private_server()
    context.mirror_database(*SETUP, publication="TABLE control, t")
    context.compare_rows()
    server.stop_server()
    create_unrelated_table(context, is_control)
    rows = context.cluster.execute("SELECT amount FROM t").rows
    require(rows == [("5",)] * 2, f"expected one row of each shard: rows={rows}")


def check_held_snapshot(context: Context, is_control: bool) -> None:
    context.mirror_database(*SETUP, publication="TABLE control, t")
    context.compare_rows()
    with context.cluster.connect() as holder:
        timestamp, = holder.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT snapshot_timestamp() FROM t").rows[0]
        create_unrelated_table(context, is_control)
        rows = context.cluster.execute(f"SET as_of_timestamp = '{timestamp}'", "SELECT amount FROM t").rows
    require(rows == [("5",)], f"expected amount=5: rows={rows}")


run_cases("unrelated_ddl_blocks_partitioned_table", check_held_snapshot, check_shard_is_down)
