#!/usr/bin/env python3
"""P3, P283: while Debezium is stopped, DDL changes values without a record, and a DELETE and VACUUM FULL then remove those rows.

A named snapshot between the two must have the changed values, or its queries must fail. `--control` changes the values by an UPDATE alone.
"""

import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))
from cluster import get_micros, require, wait_until
from debezium_source import EQUAL, REFUSED, WRONG, Case, Outcome, run_cases
from pgwire import SqlError, format_timestamp

UPDATE_SQL = "UPDATE {t} SET {t}_value = 2"


def compare_named_snapshot(case: Case, trigger_sql: str) -> Outcome:
    name = case.name
    case.create_postgres(f"CREATE TABLE {name} ({name}_id int PRIMARY KEY, {name}_value int)", f"INSERT INTO {name} VALUES (1, 1)")
    case.start_mirroring()
    case.cleanup.callback(case.cluster.execute, f"DROP SOURCE {name}")
    case.stop_connector()
    case.execute_sql((trigger_sql if case.has_trigger else UPDATE_SQL).format(t=name))
    micros = get_micros() + 1_000_000
    case.cluster.execute(f"CREATE SNAPSHOT {name} AT '{format_timestamp(micros)}'")
    time.sleep(2)
    case.execute_sql(f"DELETE FROM {name}", f"VACUUM FULL {name}" if case.has_trigger else "SELECT")
    case.start_connector()
    outcome = case.compare_rows(f"TABLE {name}")
    require(outcome.verdict == EQUAL, f"the empty table must answer: {outcome}")
    wait_until(lambda: case.cluster.execute(f"SELECT 1 FROM system.snapshots WHERE name = '{name}' AND state <> 'pending'").rows, "the snapshot has a result", 120)
    try:
        rows = case.cluster.execute(f"SET snapshot_name = '{name}'", f"TABLE {name}").rows
    except SqlError as error:
        return Outcome(REFUSED, str(error))
    return Outcome(EQUAL if rows == [("1", "2")] else WRONG, f"{rows=}")


def check_converted(case: Case) -> Outcome:
    return compare_named_snapshot(case, "ALTER TABLE {t} ALTER {t}_value TYPE int USING 2")


def check_unlogged(case: Case) -> Outcome:
    return compare_named_snapshot(case, f"ALTER TABLE {{t}} SET UNLOGGED; {UPDATE_SQL}; ALTER TABLE {{t}} SET LOGGED")


run_cases("later_delete_hides_changed_values", [check_converted, check_unlogged], job_count=1)
