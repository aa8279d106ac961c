#!/usr/bin/env python3
"""P3, P283: the record of a root's TRUNCATE also excuses a later TRUNCATE of its partition, which has none, before the next catalog report.

The table must equal PostgreSQL's, or its queries must fail. `--control` deletes the partition's rows instead.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))
from cluster import get_micros, wait_until
from debezium_source import Case, Outcome, run_cases


def start_mirroring(case: Case) -> None:
    case.create_postgres("CREATE TABLE event (id int PRIMARY KEY) PARTITION BY RANGE (id)", "CREATE TABLE event_1 PARTITION OF event FOR VALUES FROM (1) TO (10)",
                         "CREATE TABLE event_2 PARTITION OF event FOR VALUES FROM (10) TO (20)", "INSERT INTO event VALUES (1)",
                         publication="ALL TABLES WITH (publish_via_partition_root)")
    case.start_mirroring()


def format_removal(case: Case, name: str = "event_1") -> str:
    return f"TRUNCATE {name}" if case.has_trigger else f"DELETE FROM {name}"


def check_one_transaction(case: Case) -> Outcome:
    start_mirroring(case)
    case.execute_sql("BEGIN", "TRUNCATE event", "INSERT INTO event VALUES (1), (10)", format_removal(case), "INSERT INTO event VALUES (2)", "COMMIT")
    return case.compare_rows("SELECT * FROM event")


def check_stopped_connector(case: Case) -> Outcome:
    start_mirroring(case)
    case.stop_connector()
    case.execute_sql("TRUNCATE event", "INSERT INTO event VALUES (1), (10)", format_removal(case), "ANALYZE event")
    case.start_connector()
    return case.compare_rows("SELECT * FROM event")


def check_new_partition(case: Case) -> Outcome:
    start_mirroring(case)
    case.stop_connector()
    case.execute_sql("CREATE TABLE event_3 PARTITION OF event DEFAULT", "INSERT INTO event VALUES (30)", format_removal(case, "event_3"))
    case.start_connector()
    return case.compare_rows("SELECT * FROM event")


def check_locked(case: Case) -> Outcome:
    start_mirroring(case)
    case.stop_connector()
    case.execute_sql("BEGIN", "TRUNCATE event", "INSERT INTO event VALUES (1), (10)", format_removal(case), "COMMIT")
    with case.database.open_connection() as lock_holder:
        lock_holder.execute("BEGIN; LOCK TABLE event")
        case.start_connector()
        case.wait_for_watermark(get_micros() + 1_000_000)
    return case.compare_rows("SELECT * FROM event")


def check_reconnected(case: Case) -> Outcome:
    """The source reconnects inside the backlog between the TRUNCATE and its report."""
    start_mirroring(case)
    case.stop_connector()
    case.execute_sql("BEGIN", "TRUNCATE event", "INSERT INTO event VALUES (1), (10)", format_removal(case), "COMMIT",
                     "DO $$ BEGIN FOR batch IN 1..5000 LOOP INSERT INTO event SELECT generate_series(11, 15); DELETE FROM event WHERE id > 10; COMMIT; END LOOP; END $$")
    case.start_connector()
    sql = f"SELECT change_count FROM system.sources WHERE name = '{case.name}'"
    wait_until(lambda: int(case.cluster.execute(sql).rows[0][0]) > 1000, "the source applies the backlog", 120)
    print(f"change_count={case.cluster.execute(sql).rows[0][0]} before the reconnection", flush=True)
    case.cluster.execute(f"ALTER SOURCE {case.name} CONNECTION '{case.kafka.format_url(case.name)}/'")
    return case.compare_rows("SELECT * FROM event")


run_cases("partition_truncate_follows_root_truncate", [check_one_transaction, check_stopped_connector, check_new_partition, check_locked, check_reconnected])
