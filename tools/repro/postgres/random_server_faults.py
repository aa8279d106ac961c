#!/usr/bin/env python3
"""Transfers amounts on two shards through server restarts, lost connections, reloads, online DDL and node faults.

Every answer must have the initial row count and a sum of 0, and all rows must finally equal the shards'.
SEED selects the history, and DURATION its seconds. The control has no faults.
"""

import os
import random
import signal
import time
from contextlib import ExitStack, suppress
from functools import partial

from case_runner import Context, run_cases
from pgwire import SqlError
from postgres_source import Database, repeat_action

SEED = int(os.environ.get("SEED", 1))
DURATION_SECONDS = int(os.environ.get("DURATION", 60))
ROW_COUNT = 3000
SETUP = ("CREATE TYPE mood AS ENUM ('a', 'b')",
         "CREATE TABLE t (bucket int, name text, number int, amount int, m mood, doubled int GENERATED ALWAYS AS (amount * 2) STORED, "
         "PRIMARY KEY (name, bucket)) PARTITION BY RANGE (bucket)", "CREATE INDEX ON t (number)",
         *(f"CREATE TABLE p{index} PARTITION OF t FOR VALUES FROM ({index}) TO ({index + 1})" for index in range(4)),
         f"INSERT INTO t SELECT n % 4, md5(n::text) || E'\\\\''?\\t', n, 0, 'a' FROM generate_series(1, {ROW_COUNT}) n")


def transfer_amounts(database: Database) -> None:
    with database.open_connection() as connection:
        for _ in range(100):
            first, second, third = random.sample(range(1, ROW_COUNT + 1), 3)
            connection.execute(f"SET LOCAL synchronous_commit = {'on' if third % 2 else 'off'};"
                               f"UPDATE t SET amount = amount + {third} WHERE number = {first};"
                               f"UPDATE t SET amount = amount - {third}, m = enum_last(m) WHERE number = {second};"
                               f"UPDATE t SET name = md5(random()::text), bucket = {first % 4} WHERE number = {third}")
            time.sleep(0.004)


def inject_fault(context: Context, generator: random.Random, index: int) -> None:
    database = generator.choice(context.databases)
    pid = generator.choice(context.cluster.nodes)["pid"]
    fault = generator.choice(["restart", "connection", "reload", "reload", "pause", "kill", "column", "label", "partition"])
    if fault == "restart":
        database.server.stop_server(generator.choice(["fast", "immediate"]))
        database.server.start_server()
    elif fault == "connection":
        database.execute_sql("SELECT pg_terminate_backend((SELECT pid FROM pg_stat_activity "
                             "WHERE application_name = 'livemirror' ORDER BY random() LIMIT 1))")
    elif fault == "reload":
        context.cluster.execute(f"ALTER SOURCE {database.name} RELOAD TABLE t")
        time.sleep(0.7)
        database.execute_sql("SELECT pg_terminate_backend(pid) FROM pg_locks WHERE locktype = 'advisory'")
    elif fault == "pause":
        context.cluster.send_signal(pid, signal.SIGSTOP)
        time.sleep(generator.uniform(0.3, 3))
        context.cluster.send_signal(pid, signal.SIGCONT)
    elif fault == "kill":
        context.cluster.kill_nodes([pid])
        context.cluster.start()
    elif fault == "partition":
        database.execute_sql(f"CREATE TABLE p{index} PARTITION OF t FOR VALUES FROM ({index}) TO ({index + 1})",
                             f"INSERT INTO t SELECT {index}, md5(n::text), 0, n FROM generate_series(-50, 50) n")
        time.sleep(generator.random())
        database.execute_sql(f"{generator.choice(['DROP', 'TRUNCATE'])} TABLE p{index}")
    else:
        for shard in context.databases:
            shard.execute_sql(f"ALTER TABLE t ADD c{index} int DEFAULT {index}" if fault == "column"
                              else f"ALTER TYPE mood ADD VALUE 'v{index}'")


def check_history(context: Context, is_control: bool) -> None:
    for _ in range(2):
        context.use_private_server()
        context.create_source(context.create_database(*SETUP, publication="TABLE control, t WITH (publish_via_partition_root = "
                                                      f"{SEED % 2 == 0})"), options="WITH (load_rows_per_second = 2000)")
    context.compare_rows(timeout=40)
    generator = random.Random(SEED)
    with ExitStack() as cleanup:
        cleanup.enter_context(context.monitor_query("SELECT count(*) FILTER (WHERE number > 0), sum(amount), sum(doubled) FROM t",
                                                    (str(2 * ROW_COUNT), "0", "0")))
        for database in context.databases:
            cleanup.enter_context(repeat_action(partial(transfer_amounts, database), 0.01))
        deadline, index = time.monotonic() + DURATION_SECONDS, 4
        while time.monotonic() < deadline:
            index += 1
            if not is_control:
                with suppress(SqlError):
                    inject_fault(context, generator, index)
            time.sleep(generator.uniform(0, 3))
    context.compare_rows(timeout=60)
    context.notes.append(f"fault_count={index - 4} system.sources={context.get_source_status()}")


run_cases("random_server_faults", check_history)
