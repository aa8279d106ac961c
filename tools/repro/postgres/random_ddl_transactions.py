#!/usr/bin/env python3
"""Runs random column and partition DDL with DML between two catalog readings, and compares every table afterwards.

The names come from a small set, so they are reused. The variable SEED selects the history. The control runs only DML.
"""

import os
import random
from collections.abc import Callable
from contextlib import nullcontext

from case_runner import CaseFailure, Context, run_cases
from cluster import require
from pgwire import Connection, SqlError

TABLE_COUNT = 30
ROUND_COUNT = 4
SEED = int(os.environ.get("SEED", 1))


def generate_column_step(generator: random.Random, table: str, is_control: bool) -> str:
    name, other_name = generator.sample("abc", 2)
    value = generator.randrange(1000)
    dml = [f"UPDATE {table} SET {name} = {value} WHERE id % 2 = {value % 2}", f"UPDATE {table} SET {name} = {other_name}",
           f"INSERT INTO {table} (id, {name}) VALUES ({value}, {value})"]
    ddl = [f"ADD {name} int", f"ADD {name} int DEFAULT {value}", f"DROP {name}", f"RENAME {name} TO {other_name}",
           f"RENAME {name} TO {other_name}", f"DROP {name}, ADD {name} int", f"DROP {name}, ADD {other_name} int"]
    return generator.choice(dml + [f"ALTER TABLE {table} {action}" for action in ddl if not is_control])


def generate_partition_step(generator: random.Random, table: str, is_control: bool) -> str:
    partition, start, value = f"{table}_{generator.randrange(3)}", generator.randrange(3) * 10, generator.randrange(30)
    bound = f"FOR VALUES FROM ({start}) TO ({start + generator.choice((10, 10, 20))})"
    dml = [f"INSERT INTO {table} VALUES ({value}, 0)", f"INSERT INTO {partition} VALUES ({value}, 1)",
           f"UPDATE {partition} SET a = a + 1", f"UPDATE {table} SET id = {value} WHERE id = {start + 1}"]
    ddl = [f"DROP TABLE {partition}", f"TRUNCATE {partition}", f"CREATE TABLE {partition} PARTITION OF {table} {bound}",
           f"ALTER TABLE {table} DETACH PARTITION {partition}", f"ALTER TABLE {table} ATTACH PARTITION {partition} {bound}",
           f"ALTER TABLE {partition} RENAME TO {table}_{start // 10}"]
    return generator.choice(dml + ddl * (not is_control))


def run_history(context: Context, is_control: bool, setup: str, generate_step: Callable[..., str]) -> None:
    generator = random.Random(SEED)
    histories = {f"t{index}": [] for index in range(TABLE_COUNT)}
    context.mirror_database(*(setup.format(table) for table in histories))
    failures = []
    for round_index in range(ROUND_COUNT):
        # One round commits each step separately while the mirror is stopped. The others use one transaction per table.
        is_stopped = round_index == 1
        with context.suspend_cluster() if is_stopped else nullcontext(), context.source.open_connection() as connection:
            for table, history in histories.items():
                history.append("-- stopped" if is_stopped else "BEGIN")
                if not is_stopped:
                    connection.execute("BEGIN")
                step_count = len(history) + generator.randrange(2, 8)
                while len(history) < step_count:
                    step = generate_step(generator, table, is_control)
                    if try_step(connection, step, is_stopped):
                        history.append(step)
                if not is_stopped:
                    connection.execute("COMMIT")
        for table in list(histories):
            (columns,), = context.execute_sql(f"SELECT string_agg(attname, ', ') FROM pg_attribute "
                                              f"WHERE attrelid = '{table}'::regclass AND attnum > 0 AND NOT attisdropped")
            try:
                context.compare_rows(f"SELECT {columns} FROM {table}", timeout=20)
            except CaseFailure as failure:
                print(f"{failure}\n  {'; '.join(histories.pop(table))}", flush=True)
                failures.append(table)
    require(not failures, f"seed={SEED} failed_tables={failures}")


def try_step(connection: Connection, step: str, is_autocommit: bool) -> bool:
    """Return whether the source accepted step."""
    try:
        connection.execute(step if is_autocommit else f"SAVEPOINT step; {step}; RELEASE step")
        return True
    except SqlError:
        if not is_autocommit:
            connection.execute("ROLLBACK TO step; RELEASE step")
        return False


def check_columns(context: Context, is_control: bool) -> None:
    setup = "CREATE TABLE {0} (id int PRIMARY KEY, a int, b int); INSERT INTO {0} VALUES (1, 2, 3), (2, 4, 5)"
    run_history(context, is_control, setup, generate_column_step)


def check_partitions(context: Context, is_control: bool) -> None:
    setup = ("CREATE TABLE {0} (id int PRIMARY KEY, a int) PARTITION BY RANGE (id);"
             "CREATE TABLE {0}_0 PARTITION OF {0} FOR VALUES FROM (0) TO (10);"
             "CREATE TABLE {0}_1 PARTITION OF {0} FOR VALUES FROM (10) TO (20); INSERT INTO {0} VALUES (1, 1), (11, 1)")
    run_history(context, is_control, setup, generate_partition_step)


run_cases("random_ddl_transactions", check_columns, check_partitions)
