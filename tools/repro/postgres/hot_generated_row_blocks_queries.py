#!/usr/bin/env python3
"""Queries on a table fail or time out while one row is updated often, if a generated column calls a user's function.

Release 0.3.0 answers them. The control's expression uses only built-in operators.
"""

import time
from collections import Counter

from case_runner import Context, run_cases
from cluster import require
from pgwire import SqlError
from postgres_source import repeat_action

LOAD_SECONDS = 15
UPDATE_INTERVAL_SECONDS = 0.005


def require_answers(context: Context, is_control: bool, shard_count: int) -> None:
    expression = "amount * 2" if is_control else "double_amount(amount)"
    for shard_index in range(shard_count):
        context.mirror_database(
            "CREATE FUNCTION double_amount(int) RETURNS int IMMUTABLE LANGUAGE sql AS 'SELECT $1 * 2'",
            f"CREATE TABLE t (id int PRIMARY KEY, amount int, total int GENERATED ALWAYS AS ({expression}) STORED)",
            f"INSERT INTO t VALUES ({shard_index}, 1)")
    outcomes, max_seconds = Counter(), 0.0
    with context.source.open_connection() as connection, repeat_action(
            lambda: connection.execute("UPDATE t SET amount = amount + 1"), UPDATE_INTERVAL_SECONDS):
        time.sleep(1)
        deadline = time.monotonic() + LOAD_SECONDS
        while (start_time := time.monotonic()) < deadline:
            try:
                context.cluster.execute("SET statement_timeout = '10s'", "SELECT * FROM t")
                outcomes["answered"] += 1
            except (SqlError, OSError) as error:
                outcomes[str(error)[:100]] += 1
            max_seconds = max(max_seconds, time.monotonic() - start_time)
        detail = f"outcomes={dict(outcomes)} max_seconds={max_seconds:.1f} system.sources={context.get_source_status()}"
    require(set(outcomes) == {"answered"}, detail)
    context.notes.append(detail)
    context.compare_rows()


def check_one_shard(context: Context, is_control: bool) -> None:
    require_answers(context, is_control, 1)


def check_two_shards(context: Context, is_control: bool) -> None:
    require_answers(context, is_control, 2)


run_cases("hot_generated_row_blocks_queries", check_one_shard, check_two_shards)
