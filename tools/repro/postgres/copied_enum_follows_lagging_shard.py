#!/usr/bin/env python3
"""A value that is copied into a writable table keeps its meaning while a lagging shard repeats several renames.

Trigger: one shard has run three renames that reuse a label, and the column is copied after the other shard's first. A refusal of the copy or
of the join is accepted. With --control the column is copied before the renames.

conflicting_orders copies it after the first rename of an exchange, and finished_shard renames a value beside a finished shard, which the
control leaves running. Both accept no refusal.
"""

from case_runner import Context, run_cases
from cluster import require
from pgwire import SqlError
from postgres_source import Database


def mirror_shards(context: Context) -> list[Database]:
    databases = [context.mirror_database(
        "CREATE TYPE status AS ENUM ('a', 'b')", "CREATE TABLE t (id int PRIMARY KEY, status status)",
        f"INSERT INTO t VALUES ({first_id}, 'a'), ({first_id + 1}, 'b')") for first_id in (1, 11)]
    context.compare_rows()
    context.cluster.execute("CREATE SCHEMA IF NOT EXISTS w AUTHORIZATION livemirror")
    return databases


def check_renames(context: Context, is_control: bool, *renames: tuple[str, str], copy_index: int = 4) -> None:
    steps = [(database, rename) for database in mirror_shards(context) for rename in renames]
    try:
        for index, (database, (label, new_label)) in enumerate(steps):
            if index == (0 if is_control else copy_index):
                context.cluster.execute("CREATE TABLE w.saved AS TABLE t")
            database.execute_sql(f"ALTER TYPE status RENAME VALUE '{label}' TO '{new_label}'")
            context.compare_rows()
        rows = context.cluster.execute("SELECT id, s.status, t.status FROM w.saved s JOIN t USING (id) WHERE s.status <> t.status").rows
    except SqlError as error:
        require(not is_control and copy_index > 1 and error.sqlstate in ("55000", "42883"), f"unexpected error: {error}")
        context.notes.append(str(error))
        return
    require(not rows, f"the copy has other values than the source: {rows}")


def check_shifted_labels(context: Context, is_control: bool) -> None:
    check_renames(context, is_control, ("b", "y"), ("a", "b"), ("y", "x"))


def check_exchanged_labels(context: Context, is_control: bool) -> None:
    check_renames(context, is_control, ("a", "x"), ("b", "a"), ("x", "b"))


def check_conflicting_orders(context: Context, is_control: bool) -> None:
    check_renames(context, is_control, ("a", "x"), ("b", "a"), ("x", "b"), copy_index=1)


def check_finished_shard(context: Context, is_control: bool) -> None:
    databases = mirror_shards(context)
    context.cluster.execute("CREATE TABLE w.saved AS TABLE t")
    if not is_control:
        context.cluster.execute(f"ALTER SOURCE {databases.pop().name} FINISH")
    for database in databases:
        database.execute_sql("ALTER TYPE status RENAME VALUE 'a' TO 'x'")
        context.compare_rows()
    try:
        rows = context.cluster.execute("SELECT id FROM w.saved JOIN t USING (id, status) ORDER BY id").rows
    except SqlError as error:
        raise AssertionError(f"the join is refused with {error.sqlstate}: {error}") from error
    require(len(rows) == 4, f"expected 4 joined rows, got {rows}")


run_cases("copied_enum_follows_lagging_shard", check_shifted_labels, check_exchanged_labels, check_conflicting_orders, check_finished_shard)
