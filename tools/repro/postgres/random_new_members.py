#!/usr/bin/env python3
"""Adds and removes partitions and inheritance children, with inserts right before and after, and compares each parent.

The variable SEED selects the history. Odd rounds pause the WAL sender. The control runs only DML.
"""

import os
import random
import signal
import time
from collections.abc import Iterator
from contextlib import contextmanager, nullcontext, suppress

from case_runner import CaseFailure, Context, run_cases
from cluster import require
from pgwire import SqlError

TABLE_COUNT = 12
ROUND_COUNT = 8
SEED = int(os.environ.get("SEED", 1))


def generate_steps(generator: random.Random, table: str, is_partitioned: bool, is_control: bool) -> list[str]:
    """Member n holds the ids from 10 n to 10 n + 9. PostgreSQL rejects the steps that do not suit the current members."""
    index = generator.randrange(4)
    member, alter = f"{table}_{index}", f"ALTER TABLE {table}"
    inserts = [f"INSERT INTO {member} (id, a) VALUES ({index * 10 + generator.randrange(10)}, {generator.randrange(3)})" for _ in range(3)]
    dml = generator.choice([inserts[2], inserts[2], f"UPDATE {member} SET a = a + 1", f"DELETE FROM {member} WHERE a = 0", f"TRUNCATE {member}"])
    if is_control:
        return [dml]
    attach = (f"{alter} ATTACH PARTITION {member} FOR VALUES FROM ({index * 10}) TO ({index * 10 + 10})" if is_partitioned
              else f"ALTER TABLE {member} INHERIT {table}")
    detach = f"{alter} DETACH PARTITION {member}" if is_partitioned else f"ALTER TABLE {member} NO INHERIT {table}"
    create = [f"DROP TABLE IF EXISTS {member}", f"CREATE TABLE {member} (LIKE {table} INCLUDING INDEXES)"]
    name = generator.choice("bc")
    return generator.choice([
        [*create, attach, inserts[0]], [*create, attach, inserts[0], dml], [*create, inserts[1], attach, inserts[0]],
        [*create, inserts[1], attach, f"DELETE FROM {member}", inserts[1]], [detach, dml, attach, inserts[0]], [detach], [attach], [dml], [dml],
        [f"{alter} ADD {name} int", f"UPDATE {table} SET {name} = a + id", f"{alter} DROP a", f"{alter} RENAME {name} TO a"],
        [f"{alter} ADD {name} int DEFAULT 7"], [f"{alter} DROP {name}"]])


@contextmanager
def pause_sender(context: Context) -> Iterator[None]:
    """There is no WAL sender while the source moves to another leader."""
    pids = [int(pid or "") for pid, in context.execute_sql("SELECT active_pid FROM pg_replication_slots WHERE active AND NOT temporary")]

    def send_signal(signal_number: int) -> None:
        for pid in pids:
            with suppress(ProcessLookupError):
                os.kill(pid, signal_number)

    send_signal(signal.SIGSTOP)
    try:
        yield
    finally:
        send_signal(signal.SIGCONT)


def run_history(context: Context, is_control: bool, is_partitioned: bool, publication: str) -> None:
    generator, failures = random.Random(SEED), []
    histories: dict[str, list[str]] = {f"t{index}": [] for index in range(TABLE_COUNT)}
    member_clause = "PARTITION OF {0} FOR VALUES FROM ({1}0) TO ({1}0 + 10)" if is_partitioned else "(PRIMARY KEY (id)) INHERITS ({0})"
    setup = [f"CREATE TABLE {table} (id int PRIMARY KEY, a int){' PARTITION BY RANGE (id)' * is_partitioned}" for table in histories]
    setup += [f"CREATE TABLE {table}_{index} {member_clause.format(table, index)}; INSERT INTO {table}_{index} VALUES ({index}1, 1)"
              for table in histories for index in (0, 4)]
    context.mirror_database(*setup, publication=publication.format(tables=", ".join(histories)))
    for round_index in range(ROUND_COUNT):
        with pause_sender(context) if round_index % 2 else nullcontext():
            with context.source.open_connection() as connection:
                for table in generator.choices(list(histories), k=2 * len(histories)):
                    steps = generate_steps(generator, table, is_partitioned, is_control)
                    for step in ["; ".join(steps)] if generator.random() < 0.4 else steps:
                        with suppress(SqlError):
                            connection.execute(step)
                            histories[table].append(step)
                    time.sleep(generator.choice((0, 0, 0.05, 0.3)))
        for table in list(histories):
            (columns,), = context.execute_sql(f"SELECT string_agg(attname, ', ') FROM pg_attribute "
                                              f"WHERE attrelid = '{table}'::regclass AND attnum > 0 AND NOT attisdropped")
            try:
                context.compare_rows(f"SELECT {columns} FROM {table}", timeout=20)
                histories[table].clear()
            except CaseFailure as failure:
                print(f"{round_index=} {failure}\n  {' | '.join(histories.pop(table))}", flush=True)
                failures.append(table)
    require(not failures, f"seed={SEED} failed_tables={failures}")


def check_partitions(context: Context, is_control: bool) -> None:
    run_history(context, is_control, True, "TABLE control, {tables}")


def check_partitions_via_root(context: Context, is_control: bool) -> None:
    run_history(context, is_control, True, "TABLE control, {tables} WITH (publish_via_partition_root)")


def check_all_tables(context: Context, is_control: bool) -> None:
    run_history(context, is_control, True, "ALL TABLES")


def check_all_tables_via_root(context: Context, is_control: bool) -> None:
    run_history(context, is_control, True, "ALL TABLES WITH (publish_via_partition_root)")


def check_children(context: Context, is_control: bool) -> None:
    run_history(context, is_control, False, "ALL TABLES")


run_cases("random_new_members", check_partitions, check_partitions_via_root, check_all_tables, check_all_tables_via_root, check_children)
