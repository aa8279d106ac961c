#!/usr/bin/env python3
"""A view fails until it is replaced if the stream is behind during a backfill, and then reconnects.

A paused WAL sender represents a stream that is behind. In the control, it keeps its connection.
"""

import os
import signal
import time

from case_runner import Context, run_cases

MIGRATION = ("ALTER TABLE t ADD new_amount bigint", "UPDATE t SET new_amount = amount",
             "ALTER TABLE t DROP amount", "ALTER TABLE t RENAME new_amount TO amount")


def check_paused_sender(context: Context, is_control: bool) -> None:
    context.mirror_database("CREATE TABLE t (id int PRIMARY KEY, amount int)", "INSERT INTO t VALUES (1, 5)")
    context.cluster.execute("CREATE VIEW payment AS SELECT id, amount FROM t")
    time.sleep(8)  # A new source's leader can move, which reconnects too.
    sender_pid = int(context.execute_sql("SELECT active_pid FROM pg_replication_slots WHERE NOT temporary")[0][0] or "")
    os.kill(sender_pid, signal.SIGSTOP)
    try:
        for statement in MIGRATION:
            context.execute_sql(statement)
            time.sleep(1)
        if not is_control:
            context.execute_sql(f"SELECT pg_terminate_backend({sender_pid})")
    finally:
        os.kill(sender_pid, signal.SIGCONT)
    try:
        context.compare_rows("TABLE payment", "TABLE t", timeout=6)
    finally:
        context.cluster.execute("DROP VIEW payment")


run_cases("view_fails_after_delayed_backfill", check_paused_sender)
