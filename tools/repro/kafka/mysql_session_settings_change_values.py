#!/usr/bin/env python3
"""P3, P283: a table copy in a session with its own time_zone or old_alter_table moves the TIMESTAMP values of a repeated hour, unnoticed.

Each case runs one statement on two equal tables, with and without the setting, and prints whether their schema change records are equal.
The heartbeat cannot observe the statement in the cases `zone` and `algorithm`, whose server has no performance schema.
The table must equal MySQL's, or its queries must fail. `--control` omits the setting.
"""

import json
import sys
import threading
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))
from cluster import require
from debezium_source import EQUAL, Case, Outcome, run_cases

POSITION_NAMES = ("ts_ms", "ts_us", "ts_ns", "gtid", "pos")


def compare_after(case: Case, server_zone: str, setting: str, clause: str, is_observed: bool = False) -> Outcome:
    """If is_observed, each statement waits for a reader during several heartbeats."""
    names = [f"{case.name}_a", f"{case.name}_b"]
    case.create_mysql(*(sql for name in names for sql in (f"CREATE TABLE {name} (id int PRIMARY KEY, amount int, paid_at timestamp NULL)",
                        f"INSERT INTO {name} VALUES (1, 1, '2024-10-27 00:30:00'), (2, 2, '2024-10-27 01:30:00')")), environment={"TZ": "Europe/Berlin"},
                      options=(f"--default-time-zone={server_zone}", f"--performance-schema={int(is_observed)}"))
    case.start_mirroring()
    for name in names:
        case.execute_sql(f"SET {setting}" if case.has_trigger and name == names[1] and "GLOBAL" in setting else "DO 0", "DO sleep(1)")
        with case.database.open_connection() as reader:
            reader.execute("BEGIN")
            reader.execute(f"TABLE {name}")
            commit = threading.Timer(1 if is_observed else 0, reader.execute, ["COMMIT"])
            commit.start()
            case.execute_sql("SET time_zone = DEFAULT", f"SET {setting}" if case.has_trigger and name == names[1] else "DO 0", f"ALTER TABLE {name} {clause}")
            commit.join()
    harmless = case.compare_rows(f"SELECT id, amount FROM {names[0]}")
    require(harmless.verdict == EQUAL, f"the statement without the setting must keep its table: {harmless}")
    outcome = case.compare_rows(f"SELECT id, extract(epoch FROM paid_at)::bigint FROM {names[1]}", f"SELECT id, unix_timestamp(paid_at) FROM {names[1]}")
    records = [{**payload, "source": {key: value for key, value in payload["source"].items() if key not in POSITION_NAMES}, "ts_ms": 0}
               for payload in case.read_payloads("")[-2:]]
    print(f"{case.name}: has_equal_records={json.dumps(records[0]).replace(*names) == json.dumps(records[1])}", flush=True)
    return outcome


def check_zone(case: Case) -> Outcome:
    return compare_after(case, "+00:00", "time_zone = SYSTEM", "MODIFY amount bigint")


def check_algorithm(case: Case) -> Outcome:
    return compare_after(case, "SYSTEM", "old_alter_table = ON", "ADD INDEX by_amount (amount)")


def check_observed_zone(case: Case) -> Outcome:
    return compare_after(case, "+00:00", "time_zone = SYSTEM", "MODIFY amount bigint", True)


def check_observed_algorithm(case: Case) -> Outcome:
    return compare_after(case, "SYSTEM", "old_alter_table = ON", "ADD INDEX by_amount (amount)", True)


def check_global_algorithm(case: Case) -> Outcome:
    return compare_after(case, "SYSTEM", "GLOBAL old_alter_table = ON", "ADD INDEX by_amount (amount)")


def check_optimized_backslash(case: Case) -> Outcome:
    """Under NO_BACKSLASH_ESCAPES, OPTIMIZE TABLE rewrites the expression of a virtual column. Debezium sends no record for it."""
    case.create_mysql(r"CREATE TABLE item (id int PRIMARY KEY, line varchar(30) AS (concat(id, '\n')))", "INSERT INTO item (id) VALUES (1)")
    case.start_mirroring()
    case.execute_sql("SET sql_mode = concat(@@sql_mode, ',NO_BACKSLASH_ESCAPES')" if case.has_trigger else "DO 0",
                     "FLUSH TABLES item", "OPTIMIZE TABLE item", "FLUSH TABLES item")
    return case.compare_rows("SELECT * FROM item")


run_cases("mysql_session_settings_change_values",
          [check_zone, check_algorithm, check_observed_zone, check_observed_algorithm, check_global_algorithm, check_optimized_backslash])
