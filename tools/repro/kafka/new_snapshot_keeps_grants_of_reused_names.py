#!/usr/bin/env python3
"""P327: after a source has given a granted name to an unreadable column or table, a new snapshot opens its values to the grantees.

The Kafka source notices the DDL and fails the table, but its snapshot matches by name. `--control` takes the new snapshot without the DDL.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))
from cluster import get_micros, require
from debezium_source import EQUAL, WRONG, Case, Outcome, run_cases
from pgwire import SqlError


def find_leak(case: Case, privilege: str, migration: str, sql: str) -> Outcome:
    case.start_mirroring()
    case.cluster.execute(f"CREATE ROLE {case.name}_reader", f"GRANT {privilege} TO {case.name}_reader")
    if case.has_trigger:
        case.execute_sql(migration)
        case.wait_for_watermark(get_micros() + 1_000_000)
    load_new_snapshot(case)
    return read_as_grantee(case, sql)


def load_new_snapshot(case: Case, is_read: bool = True) -> None:
    """If the source has read the DDL, a confirmation must open nothing."""
    case.take_new_snapshot()
    case.wait_for_stream()
    require(not (error := case.wait_for_watermark(get_micros() + 6_000_000)), f"the source has stopped: {error}")
    if is_read:
        case.confirm_tables()


def read_as_grantee(case: Case, sql: str) -> Outcome:
    try:
        rows = case.cluster.execute(f"SET snapshot_sources = '{case.name}'", f"SET ROLE {case.name}_reader", sql).rows
    except SqlError as error:
        require(case.has_trigger and error.sqlstate in ("42501", "55000"), f"{sql=}: {error}")
        return Outcome(EQUAL, str(error))
    return Outcome(WRONG if ("confidential",) in rows else EQUAL, f"the role reads {rows=}")


def check_column_name(case: Case) -> Outcome:
    case.create_postgres("CREATE TABLE customer (customer_id int PRIMARY KEY, contact text, private_contact text)",
                         "INSERT INTO customer VALUES (1, 'public', 'confidential')")
    return find_leak(case, "SELECT (customer_id, contact) ON customer",
                     "ALTER TABLE customer RENAME contact TO public_contact; ALTER TABLE customer RENAME private_contact TO contact",
                     "SELECT contact FROM customer")


def check_table_name(case: Case) -> Outcome:
    case.create_postgres("CREATE TABLE price (price_id int PRIMARY KEY, terms text)", "INSERT INTO price VALUES (1, 'public')",
                         "CREATE TABLE private_price (price_id int PRIMARY KEY, terms text)", "INSERT INTO private_price VALUES (1, 'confidential')")
    return find_leak(case, "SELECT ON price", "ALTER TABLE price RENAME TO former_price; ALTER TABLE private_price RENAME TO price",
                     "SELECT terms FROM price")


def check_swapped_tables(case: Case) -> Outcome:
    case.create_postgres(*(f"CREATE TABLE {name} (offer_id int PRIMARY KEY, details text); INSERT INTO {name} VALUES (1, '{value}')"
                           for name, value in (("offer", "public"), ("draft", "confidential"))))
    return find_leak(case, "SELECT ON offer", "ALTER TABLE offer RENAME TO x; ALTER TABLE draft RENAME TO offer; ALTER TABLE x RENAME TO draft", "SELECT details FROM offer")


def check_mysql_column_name(case: Case) -> Outcome:
    case.create_mysql("CREATE TABLE member (member_id int PRIMARY KEY, address text, private_address text)", "INSERT INTO member VALUES (1, 'public', 'confidential')")
    return find_leak(case, "SELECT (member_id, address) ON member",
                     "ALTER TABLE member RENAME COLUMN address TO public_address, RENAME COLUMN private_address TO address", "SELECT address FROM member")


def create_mysql_table(case: Case) -> None:
    case.create_mysql(f"CREATE TABLE {case.name} ({case.name}_id int PRIMARY KEY, address text, private_address text)",
                      f"INSERT INTO {case.name} VALUES (1, 'public', 'confidential')")


def format_exchange(case: Case) -> str:
    return f"ALTER TABLE {case.name} RENAME COLUMN address TO private_address, RENAME COLUMN private_address TO address"


def check_mysql_exchange(case: Case) -> Outcome:
    """A record and a RELOAD follow the exchange. The grant must move to the column's new name."""
    create_mysql_table(case)
    case.start_mirroring()
    case.cluster.execute(f"CREATE ROLE {case.name}_reader", f"GRANT SELECT (address) ON {case.name} TO {case.name}_reader")
    if case.has_trigger:
        case.execute_sql(format_exchange(case))
        # Debezium's task fails at the INSERT, and the source applies a statement only with a later transaction.
        case.wait_for_watermark(get_micros() + 1_000_000)
        case.execute_sql(f"INSERT INTO {case.name} ({case.name}_id) VALUES (2)")
        case.wait_for_watermark(get_micros() + 1_000_000)
        case.cluster.execute(f"ALTER SOURCE {case.name} RELOAD")
        case.wait_for_watermark(get_micros() + 3_000_000)
    load_new_snapshot(case)
    outcome = read_as_grantee(case, f"SELECT address FROM {case.name}")
    if outcome.verdict == EQUAL and case.has_trigger:
        moved = read_as_grantee(case, f"SELECT private_address FROM {case.name}")
        require("'public'" in moved.detail, f"the grant has not followed its column: {moved}")
    return outcome


def check_mysql_unseen_exchange(case: Case) -> Outcome:
    """Debezium is stopped during the exchange. A superuser can still read the table."""
    create_mysql_table(case)
    case.start_mirroring()
    case.cluster.execute(f"CREATE ROLE {case.name}_reader", f"GRANT SELECT (address) ON {case.name} TO {case.name}_reader")
    case.stop_connector()
    if case.has_trigger:
        case.execute_sql(format_exchange(case))
    load_new_snapshot(case, is_read=not case.has_trigger)
    outcome = read_as_grantee(case, f"SELECT address FROM {case.name}")
    repaired = case.compare_rows(f"SELECT address, private_address FROM {case.name}")
    require(repaired.verdict == EQUAL, f"the table differs: {repaired}")
    return outcome


def check_replaced_column(case: Case) -> Outcome:
    case.create_postgres("CREATE TABLE note (note_id int PRIMARY KEY, body text)", "INSERT INTO note VALUES (1, 'public')")
    return find_leak(case, "SELECT (note_id, body) ON note", "ALTER TABLE note DROP body, ADD body text DEFAULT 'confidential'", "SELECT body FROM note")


def find_excluded_column(case: Case) -> Outcome:
    """A record follows the first of two renames of a column that was dropped on the mirror."""
    name = case.name
    create_database = case.create_mysql if name.startswith("mysql") else case.create_postgres
    create_database(f"CREATE TABLE {name} ({name}_id int PRIMARY KEY, {name}_remark text, {name}_quantity int, {name}_secret text)",
                    f"INSERT INTO {name} VALUES (1, 'public', 1, 'confidential')")
    case.start_mirroring()
    case.cluster.execute(f"CREATE ROLE {name}_reader", f"GRANT SELECT ON {name} TO {name}_reader", f"ALTER TABLE {name} DROP COLUMN {name}_secret")
    if case.has_trigger:
        case.execute_sql(f"ALTER TABLE {name} RENAME COLUMN {name}_secret TO draft", f"UPDATE {name} SET {name}_quantity = 2")
        outcome = case.compare_rows(f"SELECT {name}_remark, {name}_quantity FROM {name}", delay_seconds=1)
        require(outcome.verdict == EQUAL, f"the first rename must leave the table online: {outcome}")
        case.execute_sql(f"ALTER TABLE {name} DROP COLUMN {name}_remark", f"ALTER TABLE {name} RENAME COLUMN draft TO {name}_remark")
        case.wait_for_watermark(get_micros() + 1_000_000)
    load_new_snapshot(case)
    rows = case.cluster.execute(f"SET snapshot_sources = '{name}'", f"SET ROLE {name}_reader", f"TABLE {name}").rows
    return Outcome(WRONG if "confidential" in rows[0] else EQUAL, f"the role reads {rows=}")


def check_excluded_column(case: Case) -> Outcome:
    return find_excluded_column(case)


def check_mysql_excluded_column(case: Case) -> Outcome:
    return find_excluded_column(case)


run_cases("new_snapshot_keeps_grants_of_reused_names", [check_column_name, check_table_name, check_swapped_tables, check_mysql_column_name,
                                                        check_mysql_exchange, check_mysql_unseen_exchange, check_replaced_column,
                                                        check_excluded_column, check_mysql_excluded_column],
          worker_settings={"offset.flush.interval.ms": 1000})
