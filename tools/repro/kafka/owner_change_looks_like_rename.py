#!/usr/bin/env python3
"""P3, P282: a change of a table's owner updates the same row of the catalog as a rename, so one is taken for the other.

The table must equal PostgreSQL's. Its queries may fail only if it has had a change under another name. `--control` runs only the UPDATE.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))
from debezium_source import EQUAL, REFUSED, Case, Outcome, run_cases

UPDATE_SQL = "UPDATE {t} SET {t}_value = 2"


def compare_after(case: Case, trigger_sql: str, is_stopped: bool = False) -> Outcome:
    case.create_postgres("CREATE SCHEMA staging; CREATE TABLE {t} ({t}_id int PRIMARY KEY, {t}_value int); INSERT INTO {t} VALUES (1, 1)".format(t=case.name),
                         publication="TABLES IN SCHEMA public")
    case.start_mirroring()
    if is_stopped:
        case.stop_connector()
    case.execute_sql((trigger_sql if case.has_trigger else UPDATE_SQL).format(t=case.name))
    if is_stopped:
        case.start_connector()
    return case.compare_rows(f"TABLE {case.name}")


def check_restored_owner(case: Case) -> Outcome:
    return compare_after(case, f"ALTER TABLE {{t}} OWNER TO pg_monitor; {UPDATE_SQL}; ALTER TABLE {{t}} OWNER TO current_user")


def check_stopped_connector(case: Case) -> Outcome:
    """The first heartbeat of a connection does not know the former owner."""
    return compare_after(case, f"ALTER TABLE {{t}} OWNER TO pg_monitor; {UPDATE_SQL}; ALTER TABLE {{t}} OWNER TO current_user", True)


def check_restored_schema(case: Case) -> Outcome:
    outcome = compare_after(case, "ALTER TABLE {t} SET SCHEMA staging; UPDATE staging.{t} SET {t}_value = 2; "
                                  "ALTER TABLE staging.{t} SET SCHEMA public; ALTER TABLE {t} OWNER TO pg_monitor")
    return Outcome(EQUAL, outcome.detail) if case.has_trigger and outcome.verdict == REFUSED else outcome


run_cases("owner_change_looks_like_rename", [check_restored_owner, check_stopped_connector, check_restored_schema], accepts_refusal=False)
