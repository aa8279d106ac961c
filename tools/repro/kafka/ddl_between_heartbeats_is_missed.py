#!/usr/bin/env python3
"""P3, P283: a sequence of DDL between two heartbeats changes rows without a record, and leaves a catalog that harmless statements leave too.

Each table must equal PostgreSQL's, or its queries must fail. `--control` runs those harmless statements.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))
from debezium_source import Case, Outcome, run_cases


def compare_after(case: Case, trigger_sql: str, control_sql: str, name: str = "{t}") -> Outcome:
    """A case whose name starts with `large` has a partition above the heartbeat's max_counted_pages."""
    case.create_postgres("CREATE SCHEMA staging; CREATE TABLE {t} ({t}_id int PRIMARY KEY) PARTITION BY LIST ({t}_id); "
                         "CREATE TABLE {t}_1 PARTITION OF {t} FOR VALUES IN (1, 3); INSERT INTO {t} VALUES (1); "
                         "CREATE TABLE {t}_9 PARTITION OF {t} FOR VALUES IN (9); INSERT INTO {t} VALUES (9); ANALYZE {t}; "
                         "CREATE TABLE {t}_plain ({t}_key int PRIMARY KEY, {t}_value int); INSERT INTO {t}_plain VALUES (1, 1)".format(t=case.name),
                         publication="TABLES IN SCHEMA public WITH (publish_via_partition_root)")
    query = case.settings["heartbeat.action.query"]
    case.start_mirroring({"heartbeat.action.query": query.replace("= 32768;", "= 0;") if case.name.startswith("large") else query})
    case.execute_sql((trigger_sql if case.has_trigger else control_sql).format(t=case.name))
    return case.compare_rows(f"SELECT * FROM {name}".format(t=case.name))


def check_clustered(case: Case) -> Outcome:
    return compare_after(case, "TRUNCATE {t}_1; CLUSTER {t}_1 USING {t}_1_pkey", "CLUSTER {t}_1 USING {t}_1_pkey")


def check_dropped(case: Case) -> Outcome:
    creation = "CREATE TABLE {t}_2 PARTITION OF {t} DEFAULT; INSERT INTO {t} VALUES (2)"
    return compare_after(case, creation + "; DROP TABLE {t}_2", creation)


def check_truncated(case: Case) -> Outcome:
    creation = "CREATE TABLE {t}_2 PARTITION OF {t} DEFAULT; INSERT INTO {t} VALUES (2)"
    return compare_after(case, creation + "; TRUNCATE {t}_2", creation)


def check_moved(case: Case) -> Outcome:
    creation = "CREATE TABLE @.item (id int PRIMARY KEY); INSERT INTO @.item VALUES (1); ALTER TABLE @.item SET SCHEMA public; INSERT INTO item VALUES (2)"
    return compare_after(case, creation.replace("@", "staging"), creation.replace("@", "public"), "item")


def check_returned(case: Case) -> Outcome:
    update = "UPDATE @.{t}_plain SET {t}_value = 2"
    return compare_after(case, f"ALTER TABLE {{t}}_plain SET SCHEMA staging; {update}; ALTER TABLE @.{{t}}_plain SET SCHEMA public".replace("@", "staging"),
                         update.replace("@", "public"), "{t}_plain")


def check_unlogged(case: Case) -> Outcome:
    insert = "INSERT INTO {t}_plain VALUES (2, 2)"
    return compare_after(case, f"ALTER TABLE {{t}}_plain SET UNLOGGED; {insert}; ALTER TABLE {{t}}_plain SET LOGGED",
                         f"CLUSTER {{t}}_plain USING {{t}}_plain_pkey; {insert}; CLUSTER {{t}}_plain", "{t}_plain")


def check_unlogged_update(case: Case) -> Outcome:
    update = "UPDATE {t} SET {t}_id = 3 WHERE {t}_id = 1"
    return compare_after(case, f"ALTER TABLE {{t}}_1 SET UNLOGGED; {update}; ALTER TABLE {{t}}_1 SET LOGGED", f"CLUSTER {{t}}_9 USING {{t}}_9_pkey; {update}")


def check_large_clustered(case: Case) -> Outcome:
    return check_clustered(case)


def check_large_dropped(case: Case) -> Outcome:
    return check_dropped(case)


if __name__ == "__main__":
    run_cases("ddl_between_heartbeats_is_missed", [check_clustered, check_dropped, check_truncated, check_moved, check_returned, check_unlogged,
                                                   check_unlogged_update, check_large_clustered, check_large_dropped], job_count=4)
