#!/usr/bin/env python3
"""P249, P282: a load ends after the catalog has followed its snapshot's renames, and before the log has saved that. The next one drops those columns.

Each view must keep its rows, and a column grant its column. MySQL's heartbeat is paused, because the first transaction after a snapshot makes the
log save the load's start. `--control` does not interrupt the load.
"""

import sys
from collections.abc import Callable
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))
from cluster import get_micros, require, wait_until
from debezium_source import EQUAL, REFUSED, WRONG, Case, Outcome, run_cases
from pgwire import SqlError

# In these statements, @ is the case's name.
SETUP = ["CREATE TABLE @_renamed (renamed_id int PRIMARY KEY, price int)", "INSERT INTO @_renamed VALUES (1, 10)",
         "CREATE TABLE @_reused (reused_id int PRIMARY KEY, code int, label text)", "INSERT INTO @_reused VALUES (1, 20, 'label')",
         "CREATE TABLE @_left (left_id int PRIMARY KEY, width int)", "INSERT INTO @_left VALUES (1, 30)",
         "CREATE TABLE @_right (right_id int PRIMARY KEY, height int)", "INSERT INTO @_right VALUES (1, 40)"]
DEFINITIONS = ["CREATE VIEW @_price AS SELECT price FROM @_renamed", "CREATE VIEW @_label AS SELECT label FROM @_reused",
               "CREATE ROLE @_reader", "GRANT SELECT (price) ON @_renamed TO @_reader"]
MIGRATION = ["ALTER TABLE @_renamed RENAME COLUMN price TO cost", "ALTER TABLE @_reused DROP code", "ALTER TABLE @_reused RENAME COLUMN label TO code",
             "RENAME TABLE @_left TO @_spare, @_right TO @_left, @_spare TO @_right"]
EXPECTED_VALUES = {"TABLE @_price": "10", "TABLE @_label": "label", "SELECT code FROM @_reused": "label", "SELECT height FROM @_left": "40",
                   "SELECT has_column_privilege('@_reader', '@_renamed', 'cost', 'SELECT')": "t"}


def load_renames(case: Case, interrupt_load: Callable[[], None]) -> Outcome:
    def format_statements(statements: list[str]) -> list[str]:
        return [sql.replace("@", case.name) for sql in statements]

    case.create_mysql(*format_statements(SETUP))
    case.start_mirroring()
    case.cluster.execute(*format_statements(DEFINITIONS))
    case.execute_sql(*format_statements(MIGRATION))
    require(not (error := case.wait_for_watermark(get_micros() + 1_000_000)), f"the source has stopped: {error}")
    case.stop_connector()
    case.database.is_heartbeat_paused = True
    case.start_connector({"snapshot.mode": "always"})
    column_sql = f"SELECT 1 FROM information_schema.columns WHERE table_name = '{case.name}_renamed' AND column_name = 'cost'"
    wait_until(lambda: case.cluster.execute(column_sql).rows, "the catalog has the column's new name", 60)
    if case.has_trigger:
        interrupt_load()
    case.database.is_heartbeat_paused = False
    micros = get_micros() + 1_000_000
    require(not (error := case.wait_for_watermark(micros)), f"the source has stopped: {error}")
    case.confirm_tables()
    differences, errors = [], []
    for sql, expected_value in zip(format_statements(list(EXPECTED_VALUES)), EXPECTED_VALUES.values()):
        try:
            if (rows := case.query_mirror(sql, micros)) != [(expected_value,)]:
                differences.append(f"{sql=} {rows=}")
        except SqlError as query_error:
            errors.append(f"{sql=}: {query_error}")
    return Outcome(WRONG if differences else REFUSED if errors else EQUAL, "; ".join(differences + errors))


def check_killed_nodes(case: Case) -> Outcome:
    def restart_nodes() -> None:
        case.cluster.kill_nodes([node["pid"] for node in case.cluster.nodes])
        case.cluster.start("1g")

    return load_renames(case, restart_nodes)


def check_second_snapshot(case: Case) -> Outcome:
    def repeat_snapshot() -> None:
        case.stop_connector()
        case.execute_sql(f"CREATE TABLE {case.name}_marker (marker_id int PRIMARY KEY)", f"INSERT INTO {case.name}_marker VALUES (1)")
        case.start_connector()
        table_sql = f"SELECT 1 FROM information_schema.tables WHERE table_name = '{case.name}_marker'"
        wait_until(lambda: case.cluster.execute(table_sql).rows, "the catalog has the second snapshot's new table", 60)

    return load_renames(case, repeat_snapshot)


run_cases("interrupted_load_drops_renamed_column", [check_killed_nodes, check_second_snapshot], accepts_refusal=False, job_count=1,
          worker_settings={"offset.flush.interval.ms": 1000})
