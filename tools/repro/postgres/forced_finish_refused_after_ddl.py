#!/usr/bin/env python3
"""FINISH FORCE is refused for good if the server is lost after the mirror has read DDL that its stream has not reached.

The table then fails, and the snapshot stands still, until saved rows are dropped. Release 0.3.0 finishes the source.
A paused WAL sender represents a stream that is behind. --control omits the DDL.
"""

import os
import signal
import time

from case_runner import Context, run_cases
from pgwire import SqlError

SETUP = ("CREATE TABLE t (id int PRIMARY KEY)", "INSERT INTO t VALUES (1)")
SYNTAX_ERROR = "42601"


def finish_behind_ddl(context: Context, is_control: bool, ddl: str, *setup: str) -> None:
    context.mirror_database(*setup)
    server = context.use_private_server()
    database = context.mirror_database(*setup)
    context.compare_rows()
    sender_pid = int(database.execute_sql("SELECT pid FROM pg_stat_replication")[0][0] or "")
    os.kill(sender_pid, signal.SIGSTOP)
    if not is_control:
        database.execute_sql(ddl)
    time.sleep(2)
    server.stop_server()
    try:
        context.cluster.execute(f"ALTER SOURCE {database.name} FINISH FORCE")
    except SqlError as error:
        if error.sqlstate != SYNTAX_ERROR:
            raise
        context.cluster.execute(f"ALTER SOURCE {database.name} FINISH")
    context.databases.remove(database)
    context.compare_rows("SELECT count(*) FROM t", "SELECT 2")


def check_added_column(context: Context, is_control: bool) -> None:
    finish_behind_ddl(context, is_control, "ALTER TABLE t ADD note text", *SETUP)


def check_dropped_partition(context: Context, is_control: bool) -> None:
    finish_behind_ddl(context, is_control, "DROP TABLE t_2", "CREATE TABLE t (id int PRIMARY KEY) PARTITION BY RANGE (id)",
                      *(f"CREATE TABLE t_{index} PARTITION OF t FOR VALUES FROM ({index}) TO ({index + 1})" for index in (1, 2)), SETUP[1])


run_cases("forced_finish_refused_after_ddl", check_added_column, check_dropped_partition)
