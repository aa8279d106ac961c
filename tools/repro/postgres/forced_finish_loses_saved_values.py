#!/usr/bin/env python3
"""The server is lost after the mirror has read DDL that its stream has not reached. FINISH FORCE then loses saved data without a notice.

Each query has the same result on the source before and after the DDL. The mirror must return it, or refuse the query.
A paused WAL sender represents a stream that is behind. In the control, the stream reaches the DDL.
"""

import os
import signal
import time

from case_runner import Context, run_cases
from cluster import require
from pgwire import Row, SqlError

UNDEFINED_TABLE, OBJECT_NOT_IN_PREREQUISITE_STATE = "42P01", "55000"


def finish_behind_ddl(context: Context, is_control: bool, setup: list[str], ddl: str, queries: list[str],
                      expected_rows: list[Row]) -> None:
    server = context.use_private_server()
    database = context.mirror_database(*setup)
    context.compare_queries(*queries)
    sender_pid = int(database.execute_sql("SELECT pid FROM pg_stat_replication")[0][0] or "")
    if not is_control:
        os.kill(sender_pid, signal.SIGSTOP)
    database.execute_sql(ddl)
    time.sleep(3)
    server.stop_server()
    context.cluster.execute(f"ALTER SOURCE {database.name} FINISH FORCE")
    actual_rows = []
    for query in queries:
        try:
            actual_rows += context.cluster.execute(query).rows
        except SqlError as error:
            if error.sqlstate == OBJECT_NOT_IN_PREREQUISITE_STATE and not is_control:
                return
            if error.sqlstate != UNDEFINED_TABLE:
                raise
    require(sorted(actual_rows) == expected_rows, f"{queries=} returned {actual_rows=}, {expected_rows=}")


def check_backfill(context: Context, is_control: bool) -> None:
    finish_behind_ddl(context, is_control,
                      ["CREATE TABLE t (id int PRIMARY KEY, amount int)", "INSERT INTO t VALUES (1, 100), (2, 200)"],
                      "ALTER TABLE t ADD new_amount bigint; UPDATE t SET new_amount = amount; "
                      "ALTER TABLE t DROP amount; ALTER TABLE t RENAME new_amount TO amount",
                      ["SELECT id, amount FROM t"], [("1", "100"), ("2", "200")])


def check_attached_table(context: Context, is_control: bool) -> None:
    finish_behind_ddl(context, is_control,
                      ["CREATE TABLE t (id int PRIMARY KEY) PARTITION BY LIST (id)", "CREATE TABLE t_1 PARTITION OF t FOR VALUES IN (1)",
                       "CREATE TABLE t_2 (id int PRIMARY KEY)", "INSERT INTO t VALUES (1)", "INSERT INTO t_2 VALUES (2)"],
                      "ALTER TABLE t ATTACH PARTITION t_2 FOR VALUES IN (2)",
                      ["SELECT id FROM t", "SELECT id FROM t_2"], [("1",), ("2",)])


run_cases("forced_finish_loses_saved_values", check_backfill, check_attached_table)
