#!/usr/bin/env python3
"""Counter updates delay or block queries if a generated column calls a user's function on a large, unchanged value.

The queries on t and on the unrelated table control must be answered within MAX_LAG_SECONDS of their snapshots, as in release 0.3.0.
The control's value is too short to be stored out of line.
"""

import time

from case_runner import Context, run_cases
from cluster import get_micros, require
from pgwire import SqlError
from postgres_source import repeat_action

LOAD_SECONDS = 15
MAX_LAG_SECONDS = 4
UPDATE = "UPDATE t SET view_count = view_count + 1"


def require_fresh_answers(context: Context, is_control: bool, statement: str, interval_seconds: float) -> None:
    context.mirror_database(
        "CREATE FUNCTION compute_digest(text) RETURNS text IMMUTABLE LANGUAGE sql AS 'SELECT md5($1)'",
        "CREATE TABLE t (id int PRIMARY KEY, view_count int, body text, "
        "digest text GENERATED ALWAYS AS (compute_digest(body)) STORED)",
        f"INSERT INTO t SELECT 1, 0, string_agg(md5(i::text), ' ') FROM generate_series(1, {1 if is_control else 500}) i")
    context.compare_rows()
    max_lag_seconds, errors = {"control": 0.0, "t": 0.0}, set()
    with context.source.open_connection() as connection, repeat_action(lambda: connection.execute(statement), interval_seconds):
        deadline = time.monotonic() + LOAD_SECONDS
        while time.monotonic() < deadline:
            for table in max_lag_seconds:
                try:
                    result = context.cluster.execute("SET statement_timeout = '7s'", f"SELECT count(*) FROM {table}")
                    max_lag_seconds[table] = max(max_lag_seconds[table], round((get_micros() - result.get_snapshot()) / 1e6, 2))
                except SqlError as error:
                    errors.add(f"{table}: {error}")
            time.sleep(0.05)
    detail = f"max_lag_seconds={max_lag_seconds} errors={errors} view_count={context.execute_sql('SELECT view_count FROM t')}"
    require(not errors and max(max_lag_seconds.values()) <= MAX_LAG_SECONDS, detail)
    context.notes.append(detail)
    context.compare_rows()


def check_hot_row(context: Context, is_control: bool) -> None:
    require_fresh_answers(context, is_control, UPDATE, 0.002)


def check_savepoint(context: Context, is_control: bool) -> None:
    require_fresh_answers(context, is_control, f"BEGIN; SAVEPOINT s; {UPDATE}; COMMIT", 0.03)


run_cases("generated_large_input_stalls_source", check_hot_row, check_savepoint)
