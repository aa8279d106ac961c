#!/usr/bin/env python3
"""A staged source whose money format conflicts with the active source's has no error, and is read in the wrong format.

ACTIVATE accepts it, and the column then fails for all sources. In the control both sources have the same lc_monetary.
"""

import time

from case_runner import Context, compare_or_accept_refusal, run_cases
from cluster import require
from pgwire import SqlError
from postgres_source import Database

LOCALE_DIRECTORY = "/var/tmp/livemirror-test-tools/locales"
TABLE = "CREATE TABLE t (id int PRIMARY KEY, price money)"


def create_staged_source(context: Context, is_control: bool) -> Database:
    context.use_private_server(LOCPATH=LOCALE_DIRECTORY)
    context.mirror_database(TABLE, "INSERT INTO t VALUES (1, 12)")
    setting = f"SET lc_monetary = '{'C' if is_control else 'ja_JP.UTF-8'}'"
    staged = context.create_database(f"ALTER DATABASE shard_2 {setting}", setting, TABLE, "INSERT INTO t VALUES (2, 1234)")
    context.create_source(staged, options="WITH (staged = true)")
    time.sleep(4)
    return staged


def check_staged_query(context: Context, is_control: bool) -> None:
    context.databases = [create_staged_source(context, is_control)]
    compare_or_accept_refusal(context, "SET snapshot_sources = 'shard_2'; SELECT price::numeric FROM t",
                              source_sql="SELECT price::numeric FROM t")


def check_activation(context: Context, is_control: bool) -> None:
    create_staged_source(context, is_control)
    try:
        context.cluster.execute("ALTER SOURCE shard_2 ACTIVATE")
    except SqlError as error:
        require(not is_control, f"ACTIVATE failed: {error}")
        context.databases.pop()
    time.sleep(2)
    context.compare_rows(timeout=6)


run_cases("staged_source_types_are_not_checked", check_staged_query, check_activation)
