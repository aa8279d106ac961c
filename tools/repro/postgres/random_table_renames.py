#!/usr/bin/env python3
"""Creates, drops, renames and swaps tables in the same random way on each shard, and compares every table and view afterwards.

The variable SEED selects the history. With STAGED, the last shard is activated in the last round. The control runs only DML.
"""

import os
import random
import re
import time
from collections import Counter

from case_runner import CaseFailure, Context, run_cases
from cluster import require, shorten_text, wait_until
from pgwire import SqlError
from postgres_source import WRONG

SEED = int(os.environ.get("SEED", 1))
SCHEMA_COUNT = int(os.environ.get("SCHEMA_COUNT", 20))
ROUND_COUNT = int(os.environ.get("ROUND_COUNT", 4))
SHARD_COUNT = int(os.environ.get("SHARD_COUNT", 2))
IS_STAGED = "STAGED" in os.environ
CREATE_SQL = "CREATE TABLE {} (id int PRIMARY KEY, x int, y int, shard text DEFAULT current_database())"


def generate_migration(generator: random.Random) -> list[str]:
    table, other = generator.sample("ab", 2)
    column, other_column = generator.sample("xy", 2)
    new, old = generator.choice(((f"{table}_new", f"{table}_old"), ("tmp", "old")))
    copy = [f"CREATE TABLE {new} (LIKE {table} INCLUDING ALL)", f"INSERT INTO {new} TABLE {table}", f"UPDATE {new} SET x = x + 1"]
    retire, promote = f"ALTER TABLE {table} RENAME TO {old}", f"ALTER TABLE {new} RENAME TO {table}"
    alter = f"ALTER TABLE {table}"
    backfill = [f"{alter} ADD tmp int", f"UPDATE {table} SET tmp = {column} + 1"]
    return generator.choice([
        [*copy, retire, promote, f"DROP TABLE {old}"], [*copy, f"DROP TABLE {table}", promote],
        [retire, CREATE_SQL.format(table), f"INSERT INTO {table} SELECT id, x + 1, y FROM {old}", f"DROP TABLE {old}"],
        [f"DROP TABLE {table}", CREATE_SQL.format(table)], [retire, f"ALTER TABLE {old} RENAME TO {table}"],
        [retire, f"ALTER TABLE {other} RENAME TO {table}", f"ALTER TABLE {old} RENAME TO {other}"],
        [*backfill, f"{alter} DROP {column}", f"{alter} RENAME tmp TO {column}"],
        [*backfill, f"{alter} RENAME {column} TO old", f"{alter} RENAME tmp TO {column}", f"{alter} DROP old"],
        [f"{alter} RENAME {column} TO old", f"{alter} ADD {column} int", f"UPDATE {table} SET {column} = old + 1", f"{alter} DROP old"],
        [f"{alter} RENAME {column} TO tmp", f"{alter} RENAME tmp TO {column}"],
        [f"{alter} ALTER {column} TYPE {generator.choice(('smallint', 'int', 'bigint'))}"],
        [f"{alter} ADD tmp int DEFAULT 3", f"UPDATE {table} SET {other_column} = {other_column} + tmp", f"{alter} DROP tmp"]])


def compare_schema(context: Context, schema: str) -> None:
    """A view may fail, because some of the migrations drop its column."""
    for table in "ab":
        sql = f"SELECT id, x, y, shard FROM {schema}.{table}"
        context.compare_rows(sql, timeout=10)
        try:
            context.cluster.execute(f"{sql}_view")
        except SqlError:
            continue
        context.compare_rows(f"{sql}_view", sql)


def compare_available_tables(context: Context, schema: str, history: list[str], verdicts: Counter[str]) -> None:
    """Any query may fail while the shards differ."""
    for table in "ab":
        sql = f"SELECT id, x, y, shard FROM {schema}.{table}"
        for mirror_sql in sql, f"{sql}_view":
            try:
                context.query_mirror("SELECT * FROM control")
                context.compare_rows(mirror_sql, sql, timeout=0)
            except CaseFailure as failure:
                if failure.verdict == WRONG:
                    record_failure(failure, history, verdicts)


def activate_source(context: Context, name: str) -> bool:
    """The temporary tables of the migrations fail a staged source until RELOAD TABLE removes their rows."""
    (error,), = context.cluster.execute(f"SELECT error FROM system.sources WHERE name = '{name}'").rows
    for table in re.findall(r"table (\S+): it is no longer published", error or ""):
        context.cluster.execute(f"ALTER SOURCE {name} RELOAD TABLE {table}")
    context.cluster.execute(f"ALTER SOURCE {name} ACTIVATE")
    return True


def record_failure(failure: CaseFailure, history: list[str], verdicts: Counter[str]) -> None:
    print(shorten_text(str(failure).partition("system.sources=")[0], 900), *history, sep="\n  ", flush=True)
    verdicts[failure.verdict] += 1


def check_history(context: Context, is_control: bool) -> None:
    generator = random.Random(SEED)
    histories: dict[str, list[str]] = {f"s{index}": [] for index in range(SCHEMA_COUNT)}
    tables = [f"{schema}.{table}" for schema in histories for table in "ab"]
    for shard_number in range(1, SHARD_COUNT + 1):
        database = context.create_database(
            *(f"CREATE SCHEMA {schema}" for schema in histories), *map(CREATE_SQL.format, tables),
            *(f"INSERT INTO {table} VALUES (1, {ord(table[-1])}00, 20)" for table in tables))
        context.create_source(database, options=f"WITH (staged = {IS_STAGED and shard_number == SHARD_COUNT})")
        wait_until(lambda: context.cluster.execute(f"SET snapshot_sources = {database.name}", *(f"TABLE {table}" for table in tables)),
                   f"{database.name} is loaded")
    context.cluster.execute(";".join(f"CREATE VIEW {table}_view AS TABLE {table}" for table in tables))
    verdicts: Counter[str] = Counter()
    for round_index in range(ROUND_COUNT):
        for schema, history in histories.items():
            steps = [] if is_control else generate_migration(generator)
            steps += [f"INSERT INTO {table} (id, x, y) VALUES ({round_index + 2}, {ord(table)}, 5)" for table in "ab"]
            history.append("; ".join(steps[:-2]))
            for database in generator.sample(context.databases, SHARD_COUNT):
                delay, is_compared = generator.choice((None, 0, 0.25)), generator.random() < 0.5
                history.append(f"  -- {database.name} {delay=} {is_compared=}")
                with database.open_connection() as connection:
                    connection.execute(f"SET search_path = {schema}")
                    for step in ["; ".join(steps)] if delay is None else steps:
                        connection.execute(step)
                        time.sleep(delay or 0)
                if is_compared and not IS_STAGED:
                    compare_available_tables(context, schema, history, verdicts)
        if IS_STAGED and round_index < ROUND_COUNT - 1:
            continue
        if IS_STAGED:
            wait_until(lambda: activate_source(context, context.databases[-1].name), "ACTIVATE succeeds", 30)
        for schema in list(histories):
            try:
                compare_schema(context, schema)
            except CaseFailure as failure:
                record_failure(failure, histories.pop(schema), verdicts)
    context.cluster.execute(";".join(f"DROP VIEW {table}_view" for table in tables))
    require(not verdicts, f"seed={SEED} verdicts={dict(verdicts)}")


run_cases("random_table_renames", check_history)
