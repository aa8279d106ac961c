#!/usr/bin/env python3
"""P327: a table with an excluded column takes the name of a granted archive, and a new table takes its own. A new snapshot matches both by name.

The archive's grantee must not read that table, and the column must stay out. After an unread rename it must fail, until it is
confirmed. `--control` takes the snapshot without the DDL.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))
from cluster import get_micros, require
from debezium_source import EQUAL, REFUSED, WRONG, Case, Outcome, run_cases


def format_creation(case: Case, origin: str, name: str) -> list[str]:
    """Each case has its own column names, because a new source's table inherits the excluded columns of a similar table."""
    return [f"CREATE TABLE {name} ({case.name}_id int PRIMARY KEY, {case.name}_origin text, {case.name}_secret text)", f"INSERT INTO {name} VALUES (1, '{origin}', '{origin} secret')"]


def check_failure(case: Case, name: str) -> Outcome:
    """The table name must fail, also after a second load of its snapshot, until it is confirmed."""
    for is_reloaded in (False, True):
        if is_reloaded:
            case.cluster.execute(f"ALTER SOURCE {case.name} RELOAD")
        outcome = case.compare_rows(f"SELECT {case.name}_origin FROM {name}")
        if outcome.verdict != REFUSED or "CONFIRM TABLE" not in outcome.detail:
            return Outcome(WRONG, f"the table has not failed for its rename: {is_reloaded=} {outcome}")
    case.confirm_tables()
    return case.compare_rows(f"SELECT {case.name}_origin FROM {name}")


def archive_table(case: Case, is_mysql: bool = False, drops_archive: bool = False, is_read: bool = True) -> Outcome:
    current, archive, former_archive = (f"{case.name}_{index}" for index in range(3))
    create_database = case.create_mysql if is_mysql else case.create_postgres
    create_database(*format_creation(case, "current", current), *format_creation(case, "archive", archive))
    case.start_mirroring()
    case.cluster.execute(f"CREATE ROLE {case.name}_reader", f"GRANT SELECT ON {archive} TO {case.name}_reader", f"ALTER TABLE {current} DROP COLUMN {case.name}_secret")
    if not is_read:
        case.stop_connector()
    if case.has_trigger:
        case.execute_sql(f"DROP TABLE {archive}" if drops_archive else f"ALTER TABLE {archive} RENAME TO {former_archive}",
                         f"ALTER TABLE {current} RENAME TO {archive}", *format_creation(case, "new", current))
    if is_read:
        require(not (error := case.wait_for_watermark(get_micros() + 1_000_000)), f"the source has stopped: {error}")
    case.take_new_snapshot()
    if case.has_trigger and not is_read:
        return check_failure(case, archive)
    # The source has followed each rename, so a confirmation must open nothing.
    case.confirm_tables()
    for name in [current, *[former_archive] * (case.has_trigger and not drops_archive)]:
        if (outcome := case.compare_rows(f"SELECT {case.name}_origin FROM {name}", delay_seconds=1)).verdict != EQUAL:
            return outcome
    if (outcome := case.compare_rows(f"SELECT {case.name}_origin FROM {archive}", delay_seconds=0)).verdict != EQUAL:
        return outcome
    granted_rows = case.query_mirror(f"SELECT {case.name}_origin FROM {archive} WHERE has_table_privilege('{case.name}_reader', '{archive}', 'SELECT')")
    archive_rows = case.query_mirror(f"TABLE {archive}")
    return Outcome(WRONG if ("current",) in granted_rows or "current secret" in archive_rows[0] else EQUAL, f"{granted_rows=} {archive_rows=}")


def check_mysql(case: Case) -> Outcome:
    return archive_table(case, is_mysql=True)


def check_postgres(case: Case) -> Outcome:
    return archive_table(case)


def check_dropped_archive(case: Case) -> Outcome:
    return archive_table(case, drops_archive=True)


def check_unread(case: Case) -> Outcome:
    return archive_table(case, is_read=False)


def check_unread_dropped_archive(case: Case) -> Outcome:
    return archive_table(case, drops_archive=True, is_read=False)


run_cases("archived_table_keeps_grants_of_its_name", [check_mysql, check_postgres, check_dropped_archive, check_unread, check_unread_dropped_archive],
          accepts_refusal=False, worker_settings={"offset.flush.interval.ms": 1000})
