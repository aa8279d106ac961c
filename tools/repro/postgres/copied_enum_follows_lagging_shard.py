#!/usr/bin/env python3
"""A value that is copied into a writable table keeps its meaning while a lagging shard repeats several renames.

Trigger: one shard has run three renames that reuse a label, and the column is copied after the other shard's first. A refusal of the copy or
of the join is accepted. With --control the column is copied before the renames.
"""

from case_runner import Context, run_cases
from cluster import require
from pgwire import SqlError


def check_renames(context: Context, is_control: bool, *renames: tuple[str, str]) -> None:
    leading, lagging = (context.mirror_database(
        "CREATE TYPE status AS ENUM ('a', 'b')", "CREATE TABLE t (id int PRIMARY KEY, status status)",
        f"INSERT INTO t VALUES ({first_id}, 'a'), ({first_id + 1}, 'b')") for first_id in (1, 11))
    steps = [(database, rename) for database in (leading, lagging) for rename in renames]
    context.compare_rows()
    context.cluster.execute("CREATE SCHEMA IF NOT EXISTS w AUTHORIZATION livemirror")
    try:
        for index, (database, (label, new_label)) in enumerate(steps):
            if index == (0 if is_control else len(renames) + 1):
                context.cluster.execute("CREATE TABLE w.saved AS TABLE t")
            database.execute_sql(f"ALTER TYPE status RENAME VALUE '{label}' TO '{new_label}'")
            context.compare_rows()
        rows = context.cluster.execute("SELECT id, s.status, t.status FROM w.saved s JOIN t USING (id) WHERE s.status <> t.status").rows
    except SqlError as error:
        require(not is_control and error.sqlstate in ("55000", "42883"), f"unexpected error: {error}")
        context.notes.append(str(error))
        return
    require(not rows, f"the copy has other values than the source: {rows}")


def check_shifted_labels(context: Context, is_control: bool) -> None:
    check_renames(context, is_control, ("b", "y"), ("a", "b"), ("y", "x"))


def check_exchanged_labels(context: Context, is_control: bool) -> None:
    check_renames(context, is_control, ("a", "x"), ("b", "a"), ("x", "b"))


run_cases("copied_enum_follows_lagging_shard", check_shifted_labels, check_exchanged_labels)
