#!/usr/bin/env python3
"""P282, P327: after DDL that the source has read, a new snapshot fails similar tables, or leaves the grants of rotated tables with their names.

Each granted table must equal the database's after each snapshot, and a grant must not open another table's rows. `--control` omits the DDL.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))
from cluster import get_micros, require
from debezium_source import EQUAL, WRONG, Case, Outcome, run_cases

# In these statements, @ is the case's name. Only the tables whose names end in _open are granted.
COLUMNS_BY_NAME = {
    "@_added_open": "@_id int PRIMARY KEY, label text", "@_added": "@_id int PRIMARY KEY, label text",
    "@_dropped_open": "@_key int PRIMARY KEY, created date, updated date, email text",
    "@_dropped": "@_key int PRIMARY KEY, created date, updated date, amount int, legacy text",
    "@_empty_open": "@_number int PRIMARY KEY", "@_empty": "@_number int PRIMARY KEY, body text"}
MIGRATION = ["ALTER TABLE @_added_open ADD note text", "ALTER TABLE @_added ADD note text", "UPDATE @_added SET label = 'new'",
             "ALTER TABLE @_dropped DROP legacy", "ALTER TABLE @_dropped_open ADD phone int", "DELETE FROM @_empty_open", "ALTER TABLE @_empty_open ADD body text"]


def load_snapshot_after(case: Case, statements: list[str]) -> None:
    for sql in statements * case.has_trigger:
        case.execute_sql(sql)
    require(not (error := case.wait_for_watermark(get_micros() + 1_000_000)), f"the source has stopped: {error}")
    case.take_new_snapshot()


def check_migrated(case: Case) -> Outcome:
    case.create_mysql(*(sql.replace("@", case.name) for name, columns in COLUMNS_BY_NAME.items()
                        for sql in (f"CREATE TABLE {name} ({columns})", f"INSERT INTO {name} ({columns.split()[0]}) VALUES (1)")))
    case.start_mirroring()
    names = [name.replace("@", case.name) for name in COLUMNS_BY_NAME if name.endswith("_open")]
    case.cluster.execute("CREATE ROLE migration_reader", f"GRANT SELECT ON {', '.join(names)} TO migration_reader")
    for statements in (MIGRATION, []):
        load_snapshot_after(case, [sql.replace("@", case.name) for sql in statements])
        for name in names:
            if (outcome := case.compare_rows(f"SELECT * FROM {name}", delay_seconds=1)).verdict != EQUAL:
                return outcome
    return Outcome(EQUAL)


def rotate_tables(case: Case, is_mysql: bool) -> Outcome:
    first, second, third, spare = names = [f"{case.name}_{index}" for index in range(4)]
    create_database = case.create_mysql if is_mysql else case.create_postgres
    create_database(*(sql for name in names[:3] for sql in (f"CREATE TABLE {name} ({case.name}_id int PRIMARY KEY, origin text)", f"INSERT INTO {name} VALUES (1, '{name}')")))
    case.start_mirroring()
    case.cluster.execute(f"CREATE ROLE {case.name}_reader", f"GRANT SELECT ON {first} TO {case.name}_reader")
    pairs = [(first, spare), (second, first), (third, second), (spare, third)]
    load_snapshot_after(case, ["RENAME TABLE " + ", ".join(f"{old} TO {new}" for old, new in pairs) if is_mysql
                               else "; ".join(f"ALTER TABLE {old} RENAME TO {new}" for old, new in pairs)])
    granted_rows = []
    for name in names[:3]:
        if (outcome := case.compare_rows(f"SELECT * FROM {name}", delay_seconds=1)).verdict != EQUAL:
            return outcome
        granted_rows += case.query_mirror(f"SELECT origin FROM {name} WHERE has_table_privilege('{case.name}_reader', '{name}', 'SELECT')")
    return Outcome(EQUAL if set(granted_rows) <= {(first,)} else WRONG, f"{granted_rows=}")


def check_mysql_rotated(case: Case) -> Outcome:
    return rotate_tables(case, True)


def check_postgres_rotated(case: Case) -> Outcome:
    return rotate_tables(case, False)


run_cases("read_ddl_confuses_new_snapshot", [check_migrated, check_mysql_rotated, check_postgres_rotated], accepts_refusal=False,
          worker_settings={"offset.flush.interval.ms": 1000})
