#!/usr/bin/env python3
"""A migration drops the publication, renames a column, a table or enum values, and creates the publication again.

The server is the same, but the mirror then matches everything by name. The control keeps the publication.
"""

import time

from case_runner import Context, compare_or_accept_refusal, run_cases
from cluster import require

SETUP = ("CREATE TYPE plan AS ENUM ('pro', 'premium'); CREATE TABLE t (id int PRIMARY KEY, status text, plan plan); "
         "INSERT INTO t VALUES (1, 'paid', 'pro'), (2, 'open', 'premium'); CREATE TABLE newest (id int PRIMARY KEY)")


def run_migration(context: Context, is_control: bool, *statements: str) -> None:
    if not is_control:
        statements = ("DROP PUBLICATION mirror", *statements, "SELECT pg_sleep(2)", "CREATE PUBLICATION mirror FOR ALL TABLES")
    context.execute_sql(*statements)
    context.query_mirror("TABLE newest")


def check_other_shard(context: Context, is_control: bool) -> None:
    for _ in range(2):
        context.mirror_database(SETUP)
    run_migration(context, is_control, "ALTER TABLE t RENAME status TO state")
    compare_or_accept_refusal(context, "SELECT id, state FROM t", source_sql="SELECT id, state FROM t AS t(id, state)")


def check_finished_shard(context: Context, is_control: bool) -> None:
    for _ in range(2):
        context.mirror_database(SETUP)
    context.cluster.execute("ALTER SOURCE shard_2 FINISH")
    run_migration(context, is_control, "ALTER TABLE t RENAME status TO state")
    context.compare_rows("SELECT id, state FROM t", "SELECT id, state FROM t AS t(id, state)")


def check_excluded_column(context: Context, is_control: bool) -> None:
    context.mirror_database(SETUP)
    context.cluster.execute("ALTER TABLE t DROP COLUMN status")
    run_migration(context, is_control, "ALTER TABLE t RENAME status TO state")
    actual_rows = context.query_mirror("SELECT * FROM t WHERE id = 1")
    require(actual_rows == [("1", "pro")], f"wrong: {actual_rows=}")


def check_view_constant(context: Context, is_control: bool) -> None:
    view = "CREATE VIEW premium AS SELECT id FROM t WHERE plan = 'premium'"
    context.mirror_database(SETUP, view)
    context.cluster.execute(view)
    run_migration(context, is_control, "ALTER TYPE plan RENAME VALUE 'premium' TO 'enterprise'", "ALTER TYPE plan RENAME VALUE 'pro' TO 'premium'")
    try:
        compare_or_accept_refusal(context, "TABLE premium")
    finally:
        context.cluster.execute("DROP VIEW premium")


run_cases("recreated_publication_loses_renames", check_other_shard, check_finished_shard, check_excluded_column, check_view_constant)
