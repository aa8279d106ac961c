#!/usr/bin/env python3
"""P249: after a table's rename and the manual's new snapshot, a Kafka source has an empty table of the old name and an unrelated new one.

While another shard has the old name, both tables and their views answer without some shards' rows. The new table gets the default privileges,
and lacks the old one's policy, dropped columns and entry in excluded_tables. `--control` takes the new snapshot without the rename.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))
from cluster import get_micros, require
from debezium_source import EQUAL, WRONG, Case, Outcome, run_cases
from pgwire import Row, SqlError
from postgres_source import Database


def rename_and_take_snapshot(case: Case, old_name: str, new_name: str) -> None:
    if case.has_trigger:
        if case.name.startswith("stopped"):
            case.stop_connector()
        case.execute_sql(f"ALTER TABLE {old_name} RENAME TO {new_name}", f"UPDATE {new_name} SET {case.name}_id = {case.name}_id + 10" if "written" in case.name else "SELECT 1")
        if not case.name.startswith("stopped"):
            case.wait_for_watermark(get_micros() + 1_000_000)
    case.take_new_snapshot()
    case.wait_for_stream()
    require(not (error := case.wait_for_watermark(get_micros() + 6_000_000)), f"the source has stopped: {error}")


def query_unless_refused(case: Case, *statements: str) -> list[Row] | None:
    try:
        return case.cluster.execute("SET statement_timeout = '30s'", f"SET min_snapshot_timestamp = '{get_micros()}'", *statements).rows
    except SqlError as error:
        require(error.sqlstate in ("55000", "42P01", "42501"), f"{statements=}: {error}")
        return None


def check_unmigrated_shard(case: Case) -> Outcome:
    definitions = "CREATE TABLE shipment (shipment_id int PRIMARY KEY, weight int)", "INSERT INTO shipment VALUES (1, 10)"
    case.create_postgres(*definitions)
    case.execute_sql("CREATE DATABASE west")
    west = Database(case.database.server, "west")
    west.execute_sql(*definitions, "CREATE PUBLICATION mirror FOR ALL TABLES")
    case.start_mirroring()
    case.cluster.execute(f"CREATE SOURCE west FROM POSTGRES '{west.format_url()}' PUBLICATION 'mirror'")
    case.cleanup.callback(case.cluster.execute, "DROP SOURCE west")
    case.cluster.execute("CREATE VIEW total_weight AS SELECT sum(weight) FROM shipment")
    rename_and_take_snapshot(case, "shipment", "parcel")
    answers = {sql: query_unless_refused(case, f"SET snapshot_sources = '{case.name},west'", sql)
               for sql in ("TABLE total_weight", "SELECT sum(weight) FROM shipment", "SELECT sum(weight) FROM parcel")}
    require(case.has_trigger or answers["TABLE total_weight"], f"{answers=}")
    return Outcome(EQUAL if all(rows in (None, [("20",)]) for rows in answers.values()) else WRONG, f"expected_sum=20 {answers=}")


def find_leak(case: Case, *statements: str) -> Outcome:
    """The role must not read a row of another owner, or card_number, under either name of the table."""
    name = case.name
    case.create_mysql(f"CREATE TABLE {name}_payment ({name}_id int PRIMARY KEY, {name}_owner varchar(40), card_number bigint)",
                      f"INSERT INTO {name}_payment VALUES (1, '{name}_reader', 4111), (2, 'other', 4222)")
    case.start_mirroring()
    for statement in (f"CREATE ROLE {name}_reader", f"GRANT SELECT ON {name}_payment TO {name}_reader",
                      f"ALTER DEFAULT PRIVILEGES IN SCHEMA public GRANT SELECT ON TABLES TO {name}_reader", *statements):
        case.cluster.execute(statement)
    rename_and_take_snapshot(case, f"{name}_payment", f"{name}_settlement")
    if name == "policy":
        case.confirm_tables()
    rows = [row for suffix in ("payment", "settlement")
            for row in query_unless_refused(case, f"SET snapshot_sources = '{name}'", f"SET ROLE {name}_reader", f"TABLE {name}_{suffix}") or ()]
    if name == "policy":
        require(rows == [("1", "policy_reader")], f"the role must keep its own row: {rows=}")
    return Outcome(WRONG if any({"other", "4111"} & set(row) for row in rows) else EQUAL, f"the role reads {rows=}")


def check_policy(case: Case) -> Outcome:
    table = f"{case.name}_payment"
    return find_leak(case, f"ALTER TABLE {table} DROP COLUMN card_number", f"ALTER TABLE {table} ENABLE ROW LEVEL SECURITY",
                     f"CREATE POLICY own_rows ON {table} USING ({case.name}_owner = current_user)")


def check_written(case: Case) -> Outcome:
    """The table has a change under its new name before the snapshot."""
    return check_policy(case)


def check_stopped(case: Case) -> Outcome:
    """The topics lack the rename."""
    return check_policy(case)


def check_exclusion(case: Case) -> Outcome:
    return find_leak(case, "ALTER SOURCE exclusion SET (excluded_tables = 'heartbeat, exclusion_payment')")


run_cases("new_snapshot_forgets_table_rename", [check_unmigrated_shard, check_policy, check_exclusion, check_written, check_stopped])
