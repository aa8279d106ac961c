#!/usr/bin/env python3
"""A table takes the name of a mirrored one, so after a snapshot its former name keeps an unpublished mapping with the same OID.

That mapping must not define a table again: the renamed table must keep its rows, columns and grants, and a new table
must not get the former name's grants. `--control` leaves out the renames of tables.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))
from cluster import get_micros, require
from debezium_source import EQUAL, REFUSED, WRONG, Case, Outcome, run_cases
from pgwire import Row


def format_creation(case: Case, name: str) -> list[str]:
    return [f"CREATE TABLE {name} ({case.name}_id int PRIMARY KEY, origin text)", f"INSERT INTO {name} VALUES (1, '{name}')"]


def wait_for_statements(case: Case) -> None:
    require(not (error := case.wait_for_watermark(get_micros() + 1_000_000)), f"the source has stopped: {error}")


def load_new_snapshot(case: Case) -> None:
    wait_for_statements(case)
    case.take_new_snapshot()
    wait_for_statements(case)


def replace_table(case: Case, name: str, replacement_name: str) -> None:
    if case.has_trigger:
        case.execute_sql(f"DROP TABLE {name}", f"ALTER TABLE {replacement_name} RENAME TO {name}")
    load_new_snapshot(case)


def check_restart(case: Case) -> Outcome:
    """The former name sorts after the present one, and the source resumes without a snapshot."""
    case.create_mysql(*format_creation(case, "parcel"), *format_creation(case, "parcel_new"))
    case.start_mirroring()
    replace_table(case, "parcel", "parcel_new")
    case.cluster.kill_nodes([node["pid"] for node in case.cluster.nodes])
    case.cluster.start("1g")
    case.execute_sql("INSERT INTO parcel VALUES (2, 'after the restart')")
    return case.compare_rows("TABLE parcel", delay_seconds=1)


def check_empty_table(case: Case) -> Outcome:
    """The last snapshot has no record that would correct an outdated definition."""
    case.create_postgres(*format_creation(case, "invoice"), *format_creation(case, "invoice_new"), *format_creation(case, "receipt"))
    case.start_mirroring()
    replace_table(case, "invoice", "invoice_new")
    case.execute_sql("ALTER TABLE invoice ADD quantity bigint DEFAULT 7")
    load_new_snapshot(case)
    case.execute_sql("TRUNCATE invoice")
    load_new_snapshot(case)
    return case.compare_rows("SELECT quantity FROM invoice", delay_seconds=0)


def replace_table_twice(case: Case, is_mysql: bool) -> None:
    """Afterwards, only the unpublished mapping of `_NAME_first` has the source's highest OID."""
    create_database = case.create_mysql if is_mysql else case.create_postgres
    create_database(*format_creation(case, case.name))
    case.start_mirroring()
    for suffix in ("second", "first"):
        case.execute_sql(*format_creation(case, f"_{case.name}_{suffix}"))
        wait_for_statements(case)
    case.cluster.execute(f"CREATE ROLE {case.name}_reader")
    replace_table(case, case.name, f"_{case.name}_first")
    replace_table(case, case.name, f"_{case.name}_second")


def query_granted_rows(case: Case, name: str) -> list[Row]:
    return case.query_mirror(f"SELECT 1 FROM {name} WHERE has_table_privilege('{case.name}_reader', '{name}', 'SELECT')")


def check_later_grant(case: Case) -> Outcome:
    replace_table_twice(case, True)
    case.cluster.execute(f"GRANT SELECT ON {case.name} TO {case.name}_reader")
    load_new_snapshot(case)
    if (outcome := case.compare_rows(f"TABLE {case.name}", delay_seconds=0)).verdict != EQUAL:
        return outcome
    return Outcome(EQUAL) if query_granted_rows(case, case.name) else Outcome(REFUSED, "the snapshot has revoked the grant")


def check_new_table(case: Case) -> Outcome:
    replace_table_twice(case, False)
    case.cluster.execute(f"GRANT SELECT ON _{case.name}_first TO {case.name}_reader")
    case.execute_sql("CREATE TABLE salary (salary_id int PRIMARY KEY, amount int)", "INSERT INTO salary VALUES (1, 5000)")
    if (outcome := case.compare_rows("TABLE salary", delay_seconds=1)).verdict != EQUAL:
        return outcome
    granted_rows = query_granted_rows(case, "salary")
    return Outcome(WRONG if granted_rows else EQUAL, f"{granted_rows=}")


run_cases("former_name_replaces_renamed_table", [check_restart, check_empty_table, check_later_grant, check_new_table], accepts_refusal=False,
          job_count=1, worker_settings={"offset.flush.interval.ms": 1000})
