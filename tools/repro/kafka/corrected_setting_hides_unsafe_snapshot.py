#!/usr/bin/env python3
"""P3: a snapshot of a run with a select override is loaded, if the override is removed before the source reads Debezium's settings again.

The nodes are stopped meanwhile. In the case `reported`, the source has read the override before; in the others, it never does.
The table must equal the database's, or its queries must fail. `--control` takes the snapshot after the correction.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))
from cluster import wait_until
from debezium_source import Case, Outcome, run_cases

OVERRIDE_NAME = "snapshot.select.statement.overrides"


def compare_after_correction(case: Case, is_reported: bool, is_mysql: bool = False, thread_count: int = 1) -> Outcome:
    create_database = case.create_mysql if is_mysql else case.create_postgres
    create_database(f"CREATE TABLE {case.name} ({case.name}_id int PRIMARY KEY, label text)", f"INSERT INTO {case.name} VALUES (1, 'one'), (2, 'two')")
    case.start_mirroring({"snapshot.max.threads": thread_count})
    table_id = f"{'shop' if is_mysql else 'public'}.{case.name}"
    override = {OVERRIDE_NAME: table_id, f"{OVERRIDE_NAME}.{table_id}": f"SELECT * FROM {table_id} LIMIT 1"}
    if is_reported:
        case.start_connector(override)
        wait_until(lambda: OVERRIDE_NAME in (case.get_source_status()[3] or ""), "the source reports the override")
    case.cluster.kill_nodes([node["pid"] for node in case.cluster.nodes])
    case.stop_connector()
    case.settings |= override if case.has_trigger else dict.fromkeys(override)
    case.take_new_snapshot()
    case.wait_for_stream()
    if case.has_trigger:
        case.stop_connector()
        case.start_connector(dict.fromkeys(override))
    case.cluster.start("1g")
    return case.compare_rows(f"SELECT {case.name}_id, label FROM {case.name}")


def check_reported(case: Case) -> Outcome:
    return compare_after_correction(case, True)


def check_unseen(case: Case) -> Outcome:
    return compare_after_correction(case, False)


def check_unseen_parallel(case: Case) -> Outcome:
    return compare_after_correction(case, False, thread_count=2)


def check_unseen_mysql(case: Case) -> Outcome:
    return compare_after_correction(case, False, is_mysql=True)


run_cases("corrected_setting_hides_unsafe_snapshot", [check_reported, check_unseen, check_unseen_parallel, check_unseen_mysql], job_count=1)
