#!/usr/bin/env python3
"""A name that one shard has renamed away sends another shard's rows or values to an unrelated table or column.

The control uses each initial name only once.
"""

import time

from case_runner import Context, compare_or_accept_refusal, run_cases
from postgres_source import Database


def mirror_shards(context: Context) -> list[Database]:
    return [context.mirror_database("CREATE TABLE t (id int PRIMARY KEY)", f"INSERT INTO t VALUES ({key})") for key in (1, 2)]


def run_steps(database: Database, *statements: str) -> None:
    for statement in statements:
        database.execute_sql(statement)
        time.sleep(1)


def check_different_final_names(context: Context, is_control: bool) -> None:
    """Each shard imports a table and gives it a name of its own. The mirrored table refund then has both for good."""
    for database, name in zip(mirror_shards(context), ("refund", "voucher")):
        initial_name = f"import_{name}" if is_control else "import"
        run_steps(database, f"CREATE TABLE {initial_name} (id text PRIMARY KEY); INSERT INTO {initial_name} VALUES ('{name}')",
                  f"ALTER TABLE {initial_name} RENAME TO {name}")
    del context.databases[1:]
    compare_or_accept_refusal(context, "SELECT * FROM refund", timeout=3)


def check_reused_column_name(context: Context, is_control: bool) -> None:
    """Both shards run the same two migrations. During the second shard's first, its weight appears as its price."""
    first, second = mirror_shards(context)
    steps = []
    for name, value in ("weight", 3), ("price", 400):
        initial_name = f"new_{name}" if is_control else "tmp"
        steps += [f"ALTER TABLE t ADD {initial_name} int; UPDATE t SET {initial_name} = {value}",
                  f"ALTER TABLE t RENAME {initial_name} TO {name}"]
    run_steps(first, *steps)
    run_steps(second, steps[0])
    del context.databases[1:]
    compare_or_accept_refusal(context, "SELECT id, price FROM t WHERE price IS NOT NULL", timeout=3)


run_cases("former_name_merges_unrelated_rows", check_different_final_names, check_reused_column_name)
