#!/usr/bin/env python3
"""P282, P283: a new snapshot does not repair the definition of a table that is empty or dropped in it.

The table is migrated before the snapshot, or created after it, and then gets a row. It must equal the database's.
`--control` gives the migrated table a row in the snapshot.
"""

import sys
from collections.abc import Callable
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))
from cluster import get_micros
from debezium_source import EQUAL, Case, Outcome, run_cases

# Each table has statements before and after the snapshot. {t} is its name.
STATEMENTS_BY_NAME = {
    "added": (["DELETE FROM {t}", "ALTER TABLE {t} ADD note text"], ["INSERT INTO {t} VALUES (2, 2, 'b')"]),
    "rekeyed": (["DROP TABLE {t}", "CREATE TABLE {t} (id int, amount int, PRIMARY KEY (id, amount))"], ["INSERT INTO {t} VALUES (2, 2)"]),
    "retyped": (["DELETE FROM {t}", "ALTER TABLE {t} DROP amount", "ALTER TABLE {t} ADD amount text"], ["INSERT INTO {t} VALUES (2, 'b')"]),
    "recreated": (["DROP TABLE {t}"], ["CREATE TABLE {t} (id int PRIMARY KEY, note text)", "INSERT INTO {t} VALUES (2, 'b')"]),
}


def compare_tables(case: Case, create_database: Callable[..., None]) -> Outcome:
    def list_statements(phase_index: int) -> list[str]:
        return [sql.format(t=f"{case.name}_{name}") for name, phases in STATEMENTS_BY_NAME.items() for sql in phases[phase_index]]

    names = [f"{case.name}_{name}" for name in STATEMENTS_BY_NAME]
    create_database(*(sql for name in (*names, f"{case.name}_marker")
                      for sql in (f"CREATE TABLE {name} (id int PRIMARY KEY, amount int)", f"INSERT INTO {name} VALUES (1, 1)")))
    case.start_mirroring()
    case.execute_sql(*list_statements(0), *([] if case.has_trigger else list_statements(1)))
    case.wait_for_watermark(get_micros() + 1_000_000)
    case.take_new_snapshot()
    case.wait_for_stream()
    case.wait_for_watermark(get_micros() + 3_000_000)
    if case.has_trigger:
        case.execute_sql(*list_statements(1))
    outcomes = {name: case.compare_rows(f"SELECT * FROM {name}", delay_seconds=1) for name in names}
    failures = {name: outcome for name, outcome in outcomes.items() if outcome.verdict != EQUAL}
    for name, outcome in failures.items():
        print(f"table={name}: {outcome.verdict} {outcome.detail[:300]}\n", end="", flush=True)
    return Outcome(next(iter(failures.values())).verdict, f"tables={list(failures)}") if failures else Outcome(EQUAL)


def check_mysql(case: Case) -> Outcome:
    return compare_tables(case, case.create_mysql)


def check_postgres(case: Case) -> Outcome:
    return compare_tables(case, case.create_postgres)


run_cases("empty_table_keeps_former_columns", [check_mysql, check_postgres], accepts_refusal=False, worker_settings={"offset.flush.interval.ms": 1000})
