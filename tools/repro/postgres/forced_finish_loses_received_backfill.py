#!/usr/bin/env python3
"""The server is lost after the connector has received a migration, and before the log has saved its backfill.

FINISH FORCE must keep the values of the dropped column. A slow virtual column of another table holds the connector inside the
last transaction. The control has no migration.
"""

from case_runner import Context, run_cases
from cluster import require, wait_until
from pgwire import SqlError

BACKFILL = ("ALTER TABLE t ADD total bigint; UPDATE t SET total = amount; "
            "ALTER TABLE t DROP amount; ALTER TABLE t RENAME total TO amount")


def finish_during_migration(context: Context, is_control: bool, *transactions: str, partitioning: str = "", columns: str = "") -> None:
    server = context.use_private_server("autovacuum = off")
    database = context.mirror_database(
        f"CREATE TABLE t (id int PRIMARY KEY, amount int{columns}) {partitioning}", "INSERT INTO t VALUES (1, 100)",
        "CREATE TABLE slow (id int PRIMARY KEY, digit_count int GENERATED ALWAYS AS (length(factorial(id)::text)) VIRTUAL)")
    context.compare_queries("SELECT id, amount FROM t")
    *earlier_transactions, last_transaction = ("SELECT",) if is_control else transactions
    with database.open_connection() as reading_blocker:
        # No reading of the catalog completes without pg_enum, so one reading has all of the DDL.
        reading_blocker.execute("BEGIN; LOCK pg_enum")
        database.execute_sql(*earlier_transactions, f"{last_transaction}; INSERT INTO slow SELECT generate_series(30000, 31000)")
    wait_until(lambda: database.execute_sql("SELECT FROM pg_stat_activity WHERE state = 'active' AND query ~ '^COPY .*factorial'"),
               "the connector evaluates digit_count")
    server.stop_server()
    context.cluster.execute(f"ALTER SOURCE {database.name} FINISH FORCE")
    try:
        context.cluster.execute("TABLE t")
    except SqlError:
        context.cluster.execute(f"ALTER SOURCE {database.name} RELOAD TABLE t")
        context.notes.append("the table awaited RELOAD TABLE")
    rows = context.cluster.execute("SELECT id, amount FROM t").rows
    # FINISH FORCE may give up a whole transaction. One that changes the amount also records it in control.
    saved_amounts = context.cluster.execute("SELECT id FROM control WHERE id >= 50 ORDER BY id DESC").rows
    expected_amount = saved_amounts[0][0] if saved_amounts else "100"
    context.notes.append(f"{saved_amounts=}")
    require(rows == [("1", expected_amount)], f"the saved amount is lost: {expected_amount=} {rows=}")


def check_backfill(context: Context, is_control: bool) -> None:
    finish_during_migration(context, is_control, BACKFILL)


def check_partitioned_table(context: Context, is_control: bool) -> None:
    finish_during_migration(context, is_control, BACKFILL, partitioning="PARTITION BY LIST (id); CREATE TABLE t_1 PARTITION OF t DEFAULT")


def check_later_transaction(context: Context, is_control: bool) -> None:
    finish_during_migration(context, is_control, BACKFILL, "INSERT INTO control VALUES (1); INSERT INTO t VALUES (2, 200)")


def check_write_after_drop(context: Context, is_control: bool) -> None:
    finish_during_migration(context, is_control, f"{BACKFILL}; INSERT INTO t VALUES (2, 200)")


def check_generated_column(context: Context, is_control: bool) -> None:
    finish_during_migration(context, is_control, BACKFILL, columns=", twice int GENERATED ALWAYS AS (id * 2) VIRTUAL")


def check_inheritance_child(context: Context, is_control: bool) -> None:
    finish_during_migration(context, is_control, BACKFILL, partitioning="; CREATE TABLE t_1 (PRIMARY KEY (id)) INHERITS (t)")


def check_renamed_column(context: Context, is_control: bool) -> None:
    finish_during_migration(context, is_control, f"ALTER TABLE t RENAME note TO remark; {BACKFILL}", columns=", note text")


def check_write_before_drop(context: Context, is_control: bool) -> None:
    finish_during_migration(context, is_control, *(f"UPDATE t SET amount = {amount}; INSERT INTO control VALUES ({amount})" for amount in (50, 70)),
                            "ALTER TABLE t DROP amount",
                            columns=", twice int GENERATED ALWAYS AS (id * 2) VIRTUAL")


def check_dropped_table(context: Context, is_control: bool) -> None:
    finish_during_migration(context, is_control, "DROP TABLE t; ALTER TABLE other DROP note; INSERT INTO other VALUES (1)",
                            partitioning="; CREATE TABLE other (id int PRIMARY KEY, note text)")


run_cases("forced_finish_loses_received_backfill", check_backfill, check_partitioned_table, check_later_transaction, check_write_after_drop,
          check_generated_column, check_inheritance_child, check_renamed_column, check_write_before_drop, check_dropped_table)
