#!/usr/bin/env python3
"""Queries on a table fail or wait while its source repeats harmless or online DDL. Release 0.3.0 answers them at once.

The REINDEX case always fails. The partition cases delay queries by seconds, and time out only on saturated cores.
The controls use DML instead of each DROP or REINDEX.
"""

import itertools
import time
from collections import Counter
from collections.abc import Callable

from case_runner import Context, run_cases
from cluster import require
from pgwire import SqlError
from postgres_source import repeat_action

LOAD_SECONDS = 8
PARTITIONED_TABLE = "CREATE TABLE t (id int PRIMARY KEY) PARTITION BY RANGE (id)"


def require_answers(context: Context, action: Callable[[], object], interval_seconds: float) -> None:
    outcomes, max_seconds = Counter(), 0.0
    with repeat_action(action, interval_seconds):
        deadline = time.monotonic() + LOAD_SECONDS
        while (start_time := time.monotonic()) < deadline:
            try:
                context.cluster.execute("SET statement_timeout = '6s'", "SELECT count(*) FROM t")
                outcomes["answered"] += 1
            except SqlError as error:
                outcomes[str(error)[:100]] += 1
            max_seconds = max(max_seconds, time.monotonic() - start_time)
            time.sleep(0.02)
    detail = f"outcomes={dict(outcomes)} max_seconds={max_seconds:.1f}"
    require(set(outcomes) == {"answered"}, detail)
    context.notes.append(detail)
    context.compare_rows("SELECT id FROM t")


def rotate_partitions(context: Context, is_control: bool, interval_seconds: float) -> None:
    indexes = itertools.count()

    def rotate_partition() -> None:
        index = next(indexes)
        context.execute_sql(f"CREATE TABLE t_{index} PARTITION OF t FOR VALUES FROM ({index}) TO ({index + 1})",
                            f"INSERT INTO t VALUES ({index})",
                            f"DELETE FROM t WHERE id = {index - 2}" if is_control else f"DROP TABLE IF EXISTS t_{index - 2}")

    require_answers(context, rotate_partition, interval_seconds)


def check_frequent_partition_drops(context: Context, is_control: bool) -> None:
    context.mirror_database(PARTITIONED_TABLE)
    rotate_partitions(context, is_control, 0.1)


def check_partition_drops_beside_a_slow_shard(context: Context, is_control: bool) -> None:
    context.mirror_database(PARTITIONED_TABLE)
    context.create_source(context.create_database(PARTITIONED_TABLE), options="WITH (heartbeat_interval_ms = 1000)")
    context.compare_rows()
    rotate_partitions(context, is_control, 0.7)


def check_concurrent_reindex_with_regclass_column(context: Context, is_control: bool) -> None:
    context.mirror_database("CREATE TABLE t (id int PRIMARY KEY, relation regclass)", "INSERT INTO t VALUES (1, 't')")
    statement = "UPDATE t SET id = id" if is_control else "REINDEX TABLE CONCURRENTLY control"
    require_answers(context, lambda: context.execute_sql(statement), 2)


run_cases("repeated_ddl_blocks_queries", check_frequent_partition_drops, check_partition_drops_beside_a_slow_shard,
          check_concurrent_reindex_with_regclass_column)
