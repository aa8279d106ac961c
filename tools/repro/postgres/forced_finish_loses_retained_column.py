#!/usr/bin/env python3
"""The server is lost before the log has saved a backfill, and the dropped column may lack a saved change.

FINISH FORCE must keep that column's values, under its name or under one that a notice gives. A slow virtual column of another table
holds the connector inside the last transaction. The control has no backfill.
"""

import os
import shutil
import signal
import time

from case_runner import Context, run_cases
from cluster import require, wait_until
from pgwire import SqlError
from postgres_source import Database

MOVE = "INSERT INTO padding SELECT -id, amount FROM t; ALTER TABLE t DROP amount CASCADE"
FULL_BATCH = "INSERT INTO padding SELECT n, repeat('x', 1000) FROM generate_series(1, 2000) n"
EVALUATIONS = "FROM pg_stat_activity WHERE state = 'active' AND query ~ '^COPY .*factorial'"


def mirror_shard(context: Context, expression: str = "id * 2") -> Database:
    """The generated column makes each change of t need the reading that has the drop."""
    context.use_private_server("autovacuum = off")
    return context.mirror_database(
        f"CREATE TABLE t (id int PRIMARY KEY, amount int, twice int GENERATED ALWAYS AS ({expression}) VIRTUAL)",
        "INSERT INTO t VALUES (1, 100)", "CREATE TABLE padding (id int PRIMARY KEY, note text)",
        "CREATE TABLE slow (id int PRIMARY KEY, digit_count int GENERATED ALWAYS AS (length(factorial(id)::text)) VIRTUAL)",
        "CREATE TABLE earlier_slow (LIKE slow INCLUDING ALL)")  # One query can evaluate a table's rows of several transactions.


def execute_in_one_reading(database: Database, *transactions: str) -> int:
    """Return the id of the process that evaluates digit_count."""
    with database.open_connection() as reading_blocker:
        reading_blocker.execute("BEGIN; LOCK pg_enum")
        database.execute_sql(*transactions)
    return wait_for_evaluation(database)


def wait_for_evaluation(database: Database, former_pid: int = 0) -> int:
    rows = []
    wait_until(lambda: rows.extend(database.execute_sql(f"SELECT pid {EVALUATIONS} AND pid <> {former_pid}")) or rows,
               "the connector evaluates digit_count")
    return int(rows[0][0])


def format_migration(is_control: bool) -> str:
    return f"{'SELECT' if is_control else MOVE}; INSERT INTO slow SELECT generate_series(30000, 31000)"


def require_amount(context: Context, database: Database) -> None:
    notices = context.cluster.execute(f"ALTER SOURCE {database.name} FINISH FORCE").notices
    try:
        context.cluster.execute("TABLE t")
    except SqlError:
        context.cluster.execute(f"ALTER SOURCE {database.name} RELOAD TABLE t")
    result = context.cluster.execute(f"SELECT * FROM t WHERE id = 1 AND _source = '{database.name}'")
    row = dict(zip(result.columns, result.rows[0]))
    context.notes.append(f"{row=}")
    require(any(value == "100" and (name == "amount" or name in str(notices)) for name, value in row.items()),
            f"the saved amount is lost: {row=}")


def check_generated_column(context: Context, is_control: bool) -> None:
    """A saved change cannot fill the generated column that is dropped with amount."""
    database = mirror_shard(context, "amount * 2")
    execute_in_one_reading(database, "INSERT INTO t VALUES (2, 5)", FULL_BATCH, format_migration(is_control))
    database.server.stop_server()
    require_amount(context, database)


def check_new_session(context: Context, is_control: bool) -> None:
    """The session that has retained amount ends before the earlier change is saved."""
    database = mirror_shard(context)
    saved_sequence = context.cluster.get_saved_sequences()[database.name]
    pid = execute_in_one_reading(database, "INSERT INTO t VALUES (2, 5); INSERT INTO earlier_slow SELECT generate_series(29995, 29999)",
                                 FULL_BATCH, format_migration(is_control))
    database.execute_sql("SELECT pg_terminate_backend(pid) FROM pg_stat_activity WHERE application_name = 'livemirror'")
    wait_until(lambda: context.cluster.get_saved_sequences()[database.name] > saved_sequence, "the new session saves a change")
    wait_for_evaluation(database, pid)
    database.server.stop_server()
    require_amount(context, database)


def check_lost_leader(context: Context, is_control: bool) -> None:
    """The leader appends the backfill while its followers are suspended, and then loses its disk."""
    database, cluster = mirror_shard(context), context.cluster
    database.execute_sql("INSERT INTO t VALUES (2, 5)")
    context.query_mirror("TABLE t")
    (pid,), = database.execute_sql("SELECT pid FROM pg_stat_activity WHERE query ~ '^COPY .*[*] 2' AND pid <> pg_backend_pid()")
    (leader_id,), = cluster.execute("SELECT leader_node_id FROM system.sources").rows
    leader = cluster.nodes[int(leader_id) - 1]
    os.kill(int(pid), signal.SIGSTOP)  # The next evaluation holds the connector inside the transaction.
    try:
        if not is_control:
            database.execute_sql(f"INSERT INTO t VALUES (3, 5); {MOVE}; INSERT INTO t VALUES (4)")
            wait_until(lambda: not cluster.execute("SELECT FROM information_schema.columns WHERE column_name = 'amount'").rows,
                       "the mirror has dropped amount")
        for node in cluster.nodes:
            if node is not leader:
                cluster.send_signal(node["pid"], signal.SIGSTOP)
    finally:
        os.kill(int(pid), signal.SIGCONT)
    time.sleep(2)
    context.kill_cluster()
    database.server.stop_server()
    shutil.rmtree(leader["data_directory"])
    cluster.start()
    wait_until(lambda: cluster.execute("SELECT FROM system.sources WHERE watermark IS NOT NULL").rows, "the source has a watermark")
    require_amount(context, database)


def check_saved_drop(context: Context, is_control: bool) -> None:
    """A retained column must not return once the log has its drop."""
    database = mirror_shard(context)
    database.execute_sql(f"INSERT INTO t VALUES (2, 5); {'SELECT' if is_control else MOVE}; INSERT INTO t VALUES (3)")
    context.compare_rows()
    result = context.cluster.execute("TABLE t")
    database.server.stop_server()
    context.cluster.execute(f"ALTER SOURCE {database.name} FINISH FORCE")
    column_names = context.cluster.execute("TABLE t").columns
    require(column_names == result.columns, f"expected the columns {result.columns}, got {column_names}")


run_cases("forced_finish_loses_retained_column", check_generated_column, check_new_session, check_lost_leader, check_saved_drop)
