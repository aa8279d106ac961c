#!/usr/bin/env python3
"""P282: harmless DDL that makes the heartbeat count a table must not fail it, or end its earlier snapshots.

Writers run throughout, and the source reconnects. Each table must equal PostgreSQL's. `--control` runs no DDL.
"""

import itertools
import sys
import threading
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))
from cluster import require
from debezium_source import EQUAL, Case, Outcome, run_cases

# In these statements, {t} is the partitioned table and {n} an unused number.
STATEMENTS = ["CREATE TABLE {t}_{n} PARTITION OF {t} FOR VALUES IN ({n}); INSERT INTO {t} VALUES ({n}, 0)",
              "BEGIN; CREATE TABLE {t}_{n} PARTITION OF {t} FOR VALUES IN ({n}); SELECT pg_sleep(0.2); ROLLBACK",
              "CREATE TABLE {t}_{n} (LIKE {t}); ALTER TABLE {t} ATTACH PARTITION {t}_{n} FOR VALUES IN ({n}); SELECT pg_sleep(0.2)",
              "CLUSTER {t}_0 USING {t}_0_pkey; CLUSTER {t}_0; COMMIT; BEGIN; LOCK TABLE {t}; SELECT pg_sleep(0.5); COMMIT",
              "VACUUM FULL {t}", "ALTER TABLE {t} OWNER TO pg_monitor", "ALTER TABLE {t}_0 RENAME TO renamed; ALTER TABLE renamed RENAME TO {t}_0",
              "DO $$ BEGIN FOR i IN {n}00..{n}20 LOOP EXECUTE format('CREATE TABLE {t}_%s PARTITION OF {t} FOR VALUES IN (%1$s)', i); COMMIT; END LOOP; END $$"]


def write_rows(case: Case, writer_id: int, stop_event: threading.Event) -> None:
    with case.database.open_connection() as connection:
        for row_id in itertools.count(writer_id * 1_000_000):
            if stop_event.wait(0.01):
                return
            connection.execute(f"INSERT INTO {case.name} VALUES (0, {row_id}); DELETE FROM {case.name} WHERE {case.name}_id = {row_id - 5} AND {row_id} % 3 = 0")


def compare_after_ddl(case: Case, max_counted_pages: int) -> Outcome:
    name, stop_event = case.name, threading.Event()
    case.create_postgres(f"CREATE TABLE {name} ({name}_part int, {name}_id int, {name}_value int DEFAULT random() * 1000, PRIMARY KEY ({name}_part, {name}_id)) PARTITION BY LIST ({name}_part)",
                         *(f"CREATE TABLE {name}_{index} PARTITION OF {name} FOR VALUES IN ({index}); INSERT INTO {name} VALUES ({index}, 0)" for index in (0, 1)),
                         f"ANALYZE {name}", publication="ALL TABLES WITH (publish_via_partition_root)")
    writers = [threading.Thread(target=write_rows, args=(case, index, stop_event)) for index in (1, 2)]
    case.cleanup.callback(stop_event.set)
    for writer in writers:
        writer.start()
    case.start_mirroring({"heartbeat.action.query": case.settings["heartbeat.action.query"].replace("= 32768;", f"= {max_counted_pages};")})
    with case.cluster.connect() as reader:
        reader.execute(f"SET snapshot_sources = '{name}'; BEGIN ISOLATION LEVEL REPEATABLE READ")
        earlier_rows = reader.execute(f"SELECT count(*) FROM {name}").rows
        for number, statement in enumerate(STATEMENTS * 2 if case.has_trigger else [], 2):
            case.execute_sql(statement.format(t=name, n=number))
            if number == len(STATEMENTS):
                outcome = case.compare_rows(f"SELECT * FROM {name} WHERE {name}_part > 0", delay_seconds=1)
                require(outcome.verdict == EQUAL, str(outcome))
                require(reader.execute(f"SELECT count(*) FROM {name}").rows == earlier_rows, "the earlier snapshot has changed")
            if number > len(STATEMENTS):
                case.cluster.execute(f"ALTER SOURCE {name} CONNECTION '{case.kafka.format_url(name)}{'/' * (number % 2)}'")
    if case.has_trigger:
        case.execute_sql(f"ALTER TABLE {name} ALTER {name}_value TYPE bigint; COMMIT; BEGIN; LOCK TABLE {name}; SELECT pg_sleep(0.5); COMMIT", "SELECT pg_sleep(1)")
    stop_event.set()
    for writer in writers:
        writer.join()
    return case.compare_rows(f"SELECT * FROM {name}")


def check_small(case: Case) -> Outcome:
    return compare_after_ddl(case, 32768)


def check_large(case: Case) -> Outcome:
    return compare_after_ddl(case, 0)


run_cases("row_counts_refuse_valid_tables", [check_small, check_large], accepts_refusal=False)
