#!/usr/bin/env python3
"""P282: widening an integer key fails a PostgreSQL table with an excluded column, or with one that was dropped or renamed since its last record.

Each table must equal PostgreSQL's. `--control` widens a column outside the key.
"""

import sys
from contextlib import ExitStack
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))
from cluster import get_micros, run_main
from debezium_source import EQUAL, Case, parse_options, print_outcome, start_servers, summarize_outcomes

CLAUSES_BY_NAME = {"excluded": "DROP COLUMN note", "dropped": "DROP COLUMN note", "renamed": "RENAME COLUMN note TO remark"}


def main() -> tuple[bool, str]:
    with start_servers() as (cluster, kafka), ExitStack() as cleanup:
        case = Case("shop", cluster, kafka, cleanup, not options.control)
        case.create_postgres(*(f"CREATE TABLE {name} (id int PRIMARY KEY, amount int, note text); INSERT INTO {name} VALUES (1, 1, 'a')" for name in options.case))
        case.start_mirroring()
        for name in options.case:
            (cluster.execute if name == "excluded" else case.execute_sql)(f"ALTER TABLE {name} {CLAUSES_BY_NAME[name]}")
        for sql in (f"ALTER TABLE {{}} ALTER {'id' if case.has_trigger else 'amount'} TYPE bigint", "INSERT INTO {} VALUES (2, 2)"):
            case.wait_for_watermark(get_micros() + 1_000_000)
            case.execute_sql(*(sql.format(name) for name in options.case))
        outcomes = {name: print_outcome(name, case.compare_rows(f"SELECT id, amount FROM {name}", delay_seconds=1)) for name in options.case}
    return summarize_outcomes(outcomes, (EQUAL,))


options = parse_options(list(CLAUSES_BY_NAME))
run_main("widened_key_fails_valid_table", main)
