#!/usr/bin/env python3
"""P3, P283: ALTER ... USING exchanges the values of a key column among the rows, which keeps that column's checksum.

Each table must equal PostgreSQL's, or its queries must fail. `--control` changes the type without USING.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))
from debezium_source import TableCase, run_table_cases

WIDENING_SQL = "ALTER TABLE {t} ALTER {t}_id TYPE bigint"


def create_case(key_sql: str) -> TableCase:
    setup = ["CREATE TABLE {t} ({t}_tenant int, {t}_id int, {t}_name text, PRIMARY KEY (" + key_sql + "))", "INSERT INTO {t} VALUES (7, 1, 'a'), (7, 2, 'b')"]
    return TableCase(setup, [WIDENING_SQL + " USING 3 - {t}_id"], control=(WIDENING_SQL,))


run_table_cases("checksum_accepts_renumbered_key", False, {"single": create_case("{t}_id"), "composite": create_case("{t}_tenant, {t}_id")})
