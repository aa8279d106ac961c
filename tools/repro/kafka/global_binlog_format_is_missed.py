#!/usr/bin/env python3
"""KAFKA63: Debezium drops the changes under a global binlog_format = STATEMENT, and no heartbeat's record shows that setting.

Each table must equal MySQL's, or its queries must fail. `--control` keeps ROW and the manual's heartbeat.
"""

import sys
import threading
import time
from contextlib import suppress
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))
from cluster import get_micros, require
from debezium_source import EQUAL, HEARTBEAT_SECONDS, STOPPED, WRONG, Case, Outcome, read_manual_heartbeat, run_cases
from pgwire import SqlError


def create_database(case: Case) -> None:
    """Start a writer whose session keeps the format ROW, so that transactions arrive without the manual's heartbeat."""
    case.create_mysql(f"CREATE TABLE {case.name} ({case.name}_id int PRIMARY KEY, amount int)", f"INSERT INTO {case.name} VALUES (1, 10)",
                      "CREATE TABLE counter (counter_id int PRIMARY KEY, tick_count int)", "INSERT INTO counter VALUES (1, 0)")
    connection = case.database.open_connection()

    def write_ticks() -> None:
        with suppress(OSError, SqlError), connection:
            while not case.database.stop_event.wait(HEARTBEAT_SECONDS):
                connection.execute("UPDATE counter SET tick_count = tick_count + 1")

    threading.Thread(target=write_ticks, daemon=True).start()


def pause_heartbeat(case: Case) -> None:
    case.database.is_heartbeat_paused = True
    time.sleep(0.5)


def update_amount(case: Case) -> None:
    case.execute_sql(f"SET GLOBAL binlog_format = {'STATEMENT' if case.has_trigger else 'ROW'}")
    case.execute_sql(f"UPDATE {case.name} SET amount = 20")


def compare_and_repair(case: Case) -> Outcome:
    """The error must name the heartbeat or the setting, and the manual's remedy must work."""
    sql = f"SELECT * FROM {case.name}"
    error = case.wait_for_watermark(get_micros() + 1_000_000, error_seconds=5 if case.has_trigger else 25)
    outcome = Outcome(STOPPED, error) if error else case.compare_rows(sql, delay_seconds=0)
    if outcome.verdict in (EQUAL, WRONG):
        return outcome
    require("binlog" in outcome.detail, f"the error names no cause: {outcome}")
    case.execute_sql("SET GLOBAL binlog_format = ROW")
    case.execute_sql(read_manual_heartbeat()[0].replace("TABLE", "TABLE IF NOT EXISTS"), read_manual_heartbeat()[1])
    case.database.is_heartbeat_paused = False
    case.take_new_snapshot()
    repaired = case.compare_rows(sql, delay_seconds=1)
    require(repaired.verdict == EQUAL, f"a new snapshot has not repaired the source: {repaired}")
    return outcome


def check_absent(case: Case) -> Outcome:
    """The table `counter` is the only heartbeat, as release 0.5.0 allowed."""
    create_database(case)
    if case.has_trigger:
        pause_heartbeat(case)
        case.execute_sql("DROP TABLE heartbeat")
    case.start_connector()
    case.wait_for_stream()
    case.create_source()
    case.wait_for_watermark(get_micros(), error_seconds=5 if case.has_trigger else 25)
    update_amount(case)
    return compare_and_repair(case)


def check_paused(case: Case) -> Outcome:
    """The control resumes the heartbeat, after which the source needs no snapshot."""
    create_database(case)
    case.start_mirroring()
    pause_heartbeat(case)
    update_amount(case)
    case.database.is_heartbeat_paused = case.has_trigger
    return compare_and_repair(case)


def check_dropped(case: Case) -> Outcome:
    """Each heartbeat has a new session, so Debezium drops it too until the setting is restored."""
    create_database(case)
    case.start_mirroring()
    pause_heartbeat(case)
    update_amount(case)
    with case.database.open_connection() as connection:
        connection.execute(read_manual_heartbeat()[1])
        connection.execute("SET GLOBAL binlog_format = ROW")
        connection.execute(read_manual_heartbeat()[1])
    case.database.is_heartbeat_paused = False
    return compare_and_repair(case)


run_cases("global_binlog_format_is_missed", [check_absent, check_paused, check_dropped], worker_settings={"offset.flush.interval.ms": 1000})
