#!/usr/bin/env python3
"""Correlated subqueries with integer arithmetic must not compare all pairs of rows. The control has no arithmetic."""

import time

from case_runner import Context, run_cases


def run_query(context: Context, sql: str) -> None:
    context.mirror_database("CREATE TABLE t (id int PRIMARY KEY, x int, y int)",
                            "INSERT INTO t SELECT n, n / 4, n % 3 FROM generate_series(1, 300000) n")
    start_time = time.monotonic()
    rows = context.cluster.execute("SET statement_timeout = '20s'", sql).rows
    context.notes.append(f"rows={rows} seconds={time.monotonic() - start_time:.1f}")


def check_running_total(context: Context, is_control: bool) -> None:
    value = "i.y" if is_control else "i.y * 2"
    run_query(context, f"SELECT sum((SELECT sum({value}) FROM t i WHERE i.id <= o.id)) FROM t o")


def check_running_total_by_key(context: Context, is_control: bool) -> None:
    value = "i.x" if is_control else "i.x * 2"
    run_query(context, f"SELECT sum((SELECT sum({value}) FROM t i WHERE i.y = o.y AND i.id < o.id)) FROM t o")


def check_computed_key(context: Context, is_control: bool) -> None:
    key = "i.id" if is_control else "i.id + 1"
    run_query(context, f"SELECT count(*) FROM t o WHERE EXISTS (SELECT FROM t i WHERE {key} = o.id AND (i.x = o.id OR i.id = o.x))")


run_cases("fallible_subquery_is_quadratic", check_running_total, check_running_total_by_key, check_computed_key)
