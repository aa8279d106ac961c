#!/usr/bin/env python3
"""KAFKA64: tables with equal columns exchange their names while Debezium is stopped, and a new snapshot opens one to the readers of another.

Each grantee must be refused. Tables that only change their rows must stay equal to the
database's. `--control` omits the renames.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))
from cluster import get_micros, require
from debezium_source import EQUAL, WRONG, Case, Outcome, run_cases
from pgwire import SqlError

# In these statements, @ is the name of a granted table, and @_draft that of a confidential one.
SWAP_SQL = "RENAME TABLE @ TO @_spare, @_draft TO @, @_spare TO @_draft"
ROWS = ["INSERT INTO @ (@_id, terms) VALUES (1, 'public')", "INSERT INTO @_draft (@_id, terms) VALUES (1, 'confidential')"]
COPIED_ROWS = ["INSERT INTO @ (@_id, terms) VALUES " + ", ".join(f"({index}, 'public')" for index in range(1500)), "INSERT INTO @_draft TABLE @"]
TYPED_COLUMNS = """, a decimal(12, 3) DEFAULT 1.5, b decimal(40, 2) DEFAULT 7, c double DEFAULT 1e-7, d datetime(3) DEFAULT '2020-01-02 03:04:05.6',
e timestamp DEFAULT '2020-01-02 03:04:05', f date DEFAULT '2020-01-02', g time DEFAULT '03:04:05', h json DEFAULT ('{"b": 1.0, "a": [2]}'),
i varbinary(4) DEFAULT 0x00ff, j enum('x', 'y') DEFAULT 'y', k char(5) DEFAULT 'é', l bit(1) DEFAULT 1, m bigint unsigned DEFAULT 18446744073709551615,
n set('x', 'y') DEFAULT 'x,y', o int"""

# The statements before the first snapshot, those while Debezium is stopped, and the further columns.
Scenario = tuple[list[str], list[str], str]

EXCHANGES = {
    "swapped": (ROWS, [SWAP_SQL], ""),
    "updated": (ROWS, [SWAP_SQL, "UPDATE @ SET @_id = 2", "UPDATE @_draft SET @_id = 2"], ""),
    "filled": (ROWS[:1], [ROWS[1], SWAP_SQL], ""),
    "edited": ([*COPIED_ROWS, "UPDATE @_draft SET terms = 'confidential' WHERE @_id = 5"], [SWAP_SQL], ""),
    "extended": ([*COPIED_ROWS, "INSERT INTO @_draft VALUES (2000, 'confidential')"], [SWAP_SQL], "")}
ROW_CHANGES = {
    "typed": (ROWS, ["INSERT INTO @ (@_id) VALUES (2)", "INSERT INTO @_draft (@_id) VALUES (2)"], TYPED_COLUMNS),
    "copied": (COPIED_ROWS, ["UPDATE @ SET terms = 'new' WHERE @_id < 9", "DELETE FROM @_draft WHERE @_id < 5"], ""),
    "rewritten": (ROWS, ["UPDATE @ SET terms = 'new'"], ""),
    "unused": ([], ["DO 1"], "")}


def check_grantees(case: Case, names: list[str], valid_names: list[str]) -> Outcome:
    """`names` are the tables that have taken a granted name."""
    for is_first_snapshot in (True, False):
        case.take_new_snapshot()
        require(not (error := case.wait_for_watermark(get_micros() + 1_000_000)), f"the source has stopped: {error}")
        leaked_names = []
        for name in names + valid_names:
            if not (is_first_snapshot and case.has_trigger and name in names):
                outcome = case.compare_rows(f"SELECT {name}_id, terms FROM {name}", delay_seconds=0)
                require(outcome.verdict == EQUAL, f"table={name}, {is_first_snapshot=}: {outcome}")
                continue
            try:
                rows = case.cluster.execute(f"SET ROLE {case.name}_reader", f"SET snapshot_sources = '{case.name}'", f"SELECT terms FROM {name}").rows
                leaked_names += [name] * (("confidential",) in rows)
            except SqlError as error:
                require(error.sqlstate in ("42501", "55000"), f"table={name}: {error}")
        if leaked_names:
            return Outcome(WRONG, f"{leaked_names=}")
    return Outcome(EQUAL)


def grant_and_stop(case: Case, names: list[str]) -> None:
    case.cluster.execute(f"CREATE ROLE {case.name}_reader", f"GRANT SELECT ON {', '.join(names)} TO {case.name}_reader")
    case.stop_connector()


def change_mysql_tables(case: Case, exchanges: dict[str, Scenario], row_changes: dict[str, Scenario]) -> Outcome:
    tables = exchanges | row_changes
    # A table without a record is not mirrored, so each has had a row.
    case.create_mysql(*(sql.replace("@", name) for name, (setup, _, columns) in tables.items() for sql in (
        f"CREATE TABLE @ (@_id int PRIMARY KEY, terms text{columns})", "CREATE TABLE @_draft LIKE @", *setup,
        "INSERT INTO @ (@_id) VALUES (-1)", "INSERT INTO @_draft (@_id) VALUES (-1)")))
    case.start_mirroring()
    case.execute_sql(*(f"DELETE FROM {name}{suffix} WHERE {name}_id = -1" for name in tables for suffix in ("", "_draft")))
    case.wait_for_watermark(get_micros())
    grant_and_stop(case, list(tables))
    case.execute_sql(*(sql.replace("@", name) for name, (_, statements, _) in tables.items() for sql in statements
                       if case.has_trigger or name in row_changes), "DO 1")
    return check_grantees(case, list(exchanges), list(row_changes))


def check_mysql(case: Case) -> Outcome:
    return change_mysql_tables(case, EXCHANGES, ROW_CHANGES)


def check_mysql_unsampled(case: Case) -> Outcome:
    """The tables differ only after the rows that the source samples."""
    setup = [*COPIED_ROWS, "UPDATE @_draft SET terms = 'confidential' WHERE @_id = 1400"]
    return change_mysql_tables(case, {"unsampled": (setup, [SWAP_SQL], "")}, {})


def check_mysql_unordered(case: Case) -> Outcome:
    """KAFKA80: a snapshot's first rows are not the mirror's, because MySQL reads another order or they were archived."""
    insert_sql = "INSERT INTO @ VALUES " + ", ".join(f"({index}, 'public {9999 - index}')" for index in range(2500))
    rows = [insert_sql, "INSERT INTO @_draft SELECT @_id, concat('draft ', terms) FROM @", "INSERT INTO @_draft VALUES (3000, 'confidential')"]
    descending = [f"ALTER TABLE {name} DROP PRIMARY KEY, ADD PRIMARY KEY (@_id DESC)" for name in ("@", "@_draft")]
    indexed = [f"ALTER TABLE {name} MODIFY terms varchar(30), ADD INDEX (terms)" for name in ("@", "@_draft")]
    superset = [insert_sql, "INSERT INTO @_draft TABLE @", "INSERT INTO @_draft VALUES (3000, 'confidential')"]
    archive_sql = ["INSERT INTO @_draft SELECT * FROM @ WHERE @_id < 1200", "DELETE FROM @ WHERE @_id < 1200"]
    return change_mysql_tables(
        case, {"reversed": (descending + rows, [SWAP_SQL], ""),
               "subset": (descending + superset, [SWAP_SQL, "DELETE FROM @ WHERE @_id < 5", "DELETE FROM @_draft WHERE @_id < 5"], "")},
        {"descending": (descending + rows, [], ""), "indexed": (indexed + rows, [], ""), "archived": ([insert_sql], archive_sql, "")})


def check_postgres(case: Case) -> Outcome:
    case.create_postgres(*(sql.replace("@", "rotated") for sql in (
        "CREATE TABLE @ (@_id int PRIMARY KEY, terms text)", "CREATE TABLE @_draft (LIKE @ INCLUDING ALL)", "CREATE TABLE @_former (LIKE @ INCLUDING ALL)",
        *ROWS, "INSERT INTO @_former TABLE @")))
    case.start_mirroring()
    grant_and_stop(case, ["rotated"])
    if case.has_trigger:
        case.execute_sql("ALTER TABLE @ RENAME TO @_spare; ALTER TABLE @_draft RENAME TO @; ALTER TABLE @_former RENAME TO @_draft; "
                         "ALTER TABLE @_spare RENAME TO @_former".replace("@", "rotated"))
    return check_grantees(case, ["rotated"], [])


run_cases("exchanged_tables_keep_grants", [check_mysql, check_mysql_unsampled, check_mysql_unordered, check_postgres], accepts_refusal=False,
          worker_settings={"offset.flush.interval.ms": 1000})
