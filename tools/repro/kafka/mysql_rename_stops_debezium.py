#!/usr/bin/env python3
"""P282, P283: a rename of a MySQL column makes Debezium's task fail at each restart. All tables stop, and the source's error names no remedy.

Another table must stay fresh, or the error must ask for a new snapshot, which must repair it. `--control` uses a plain rename without a restart.
"""

import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))
from cluster import require, shorten_text
from debezium_source import EQUAL, STOPPED, Case, Outcome, run_cases


def rename_column(case: Case, clauses: str, is_restarted: bool, accepts_remedy: bool = True) -> Outcome:
    name = case.name
    case.create_mysql(f"CREATE TABLE {name} (id int PRIMARY KEY, low int, high text)", f"INSERT INTO {name} VALUES (1, 1, 'a')",
                      f"CREATE TABLE {name}_other (id int PRIMARY KEY)", f"INSERT INTO {name}_other VALUES (1)")
    case.start_mirroring()
    case.database.is_heartbeat_paused = is_restarted
    time.sleep(0.5)
    case.execute_sql(f"ALTER TABLE {name} {clauses}")
    if is_restarted:
        time.sleep(1)
        case.stop_connector()
        case.start_connector()
    case.database.is_heartbeat_paused = False
    case.execute_sql(f"INSERT INTO {name} (id) VALUES (2)")
    outcome = case.compare_rows(f"SELECT * FROM {name}_other")
    if outcome.verdict != STOPPED:
        return outcome
    trace = case.get_connector_status()["tasks"][0].get("trace", "").rpartition("Caused by")[2]
    if not accepts_remedy:
        require("internal schema size" in trace, f"Debezium has not lost a column: {outcome}; {trace=}")
        return Outcome(STOPPED, f"{outcome.detail}; trace={shorten_text(trace, 200)}")
    case.take_new_snapshot()
    column_names = ", ".join(row[0] for row in case.execute_sql(f"SHOW COLUMNS FROM {name}"))
    repaired = case.compare_rows(f"SELECT {column_names} FROM {name}")
    require(repaired.verdict == EQUAL, f"a new snapshot has not repaired the source: {repaired}")
    return Outcome(EQUAL if "snapshot" in outcome.detail else STOPPED, f"{outcome.detail}; trace={shorten_text(trace, 200)}")


def check_exchange(case: Case) -> Outcome:
    return rename_column(case, "RENAME COLUMN low TO high, RENAME COLUMN high TO low" if case.has_trigger else "RENAME COLUMN low TO minimum", False)


def check_online_exchange(case: Case) -> Outcome:
    """The other table must stay fresh without a new snapshot."""
    return rename_column(case, "RENAME COLUMN low TO high, RENAME COLUMN high TO low" if case.has_trigger else "RENAME COLUMN low TO minimum", False, False)


def check_restart(case: Case) -> Outcome:
    """The rename is Debezium's last event before a graceful restart."""
    return rename_column(case, "RENAME COLUMN low TO minimum", case.has_trigger)


run_cases("mysql_rename_stops_debezium", [check_exchange, check_online_exchange, check_restart], accepts_refusal=False, worker_settings={"offset.flush.interval.ms": 1000})
