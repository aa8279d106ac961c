#!/usr/bin/env python3
"""P3, P283: between two heartbeats, a table is unlogged, updated and logged, and later DDL removes the evidence of SET LOGGED.

Each table must equal PostgreSQL's, or its queries must fail. `--control` keeps the table logged.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))
from debezium_source import TableCase, run_table_cases

UPDATE_SQL = "UPDATE {t} SET {t}_name = 'b'"


def create_case(rewrite_sql: str, first_sql: str = "SELECT") -> TableCase:
    setup = ["CREATE TABLE {t} ({t}_id int PRIMARY KEY, {t}_value int, {t}_name text)", "INSERT INTO {t} VALUES (1, 1, 'a')"]
    trigger_sql = f"{first_sql}; ALTER TABLE {{t}} SET UNLOGGED; {UPDATE_SQL}; ALTER TABLE {{t}} SET LOGGED; {rewrite_sql}"
    return TableCase(setup, [trigger_sql], control=(f"{first_sql}; {UPDATE_SQL}; {rewrite_sql}",))


run_table_cases("second_rewrite_hides_unlogged_update", False, {
    "clustered": create_case("COMMIT; CLUSTER {t} USING {t}_pkey"),
    "widened": create_case("ALTER TABLE {t} ALTER {t}_value TYPE bigint"),
    "reindexed": create_case("COMMIT; REINDEX TABLE {t}"),
    "refilled": create_case("SELECT", "DELETE FROM {t}; INSERT INTO {t} VALUES (2, 2, 'a')"),
    "locked": create_case("COMMIT; REINDEX TABLE {t}; COMMIT; LOCK TABLE {t}; SELECT pg_sleep(3)"),
    "rekeyed": create_case("COMMIT; ALTER TABLE {t} DROP CONSTRAINT {t}_pkey, ADD PRIMARY KEY ({t}_id)"),
})
