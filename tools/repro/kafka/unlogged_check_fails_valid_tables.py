#!/usr/bin/env python3
"""P282: a rewrite that looks like SET LOGGED, or that includes a partition without a grant of its own, must not fail a table.

Debezium's role has SELECT only on the tables of its snapshot. Each table must equal PostgreSQL's. `--control` runs no rewrite.
"""

import sys
from contextlib import ExitStack
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))
from cluster import get_micros, run_main
from debezium_source import EQUAL, Case, parse_options, print_outcome, start_servers, summarize_outcomes

SETUP_SQL = """CREATE TABLE {t} ({t}_id int PRIMARY KEY, {t}_value int, {t}_note text) PARTITION BY RANGE ({t}_id);
CREATE TABLE {t}_1 PARTITION OF {t} FOR VALUES FROM (0) TO (10); INSERT INTO {t} VALUES (1, 1), (2, NULL)"""
PARTITION_STATEMENTS = ["CREATE TABLE {t}_2 PARTITION OF {t} DEFAULT; INSERT INTO {t} VALUES (11, 1)", "SELECT pg_sleep(0.5)"]
STATEMENTS_BY_NAME = {
    "clustered": ["UPDATE {t} SET {t}_value = 5; CLUSTER {t}_1 USING {t}_1_pkey"],
    "added": ["ALTER TABLE {t} ADD {t}_token uuid DEFAULT gen_random_uuid(); COMMIT; ALTER TABLE {t} ALTER {t}_token SET NOT NULL"],
    "widened": ["ALTER TABLE {t} ALTER {t}_value TYPE bigint; COMMIT; ALTER TABLE {t} ALTER {t}_value SET DEFAULT 0"],
    "dropped": ["UPDATE {t} SET {t}_value = 5; ALTER TABLE {t} DROP {t}_note; CLUSTER {t}_1 USING {t}_1_pkey; CLUSTER {t}_1"],
    "excluded": ["UPDATE {t} SET {t}_value = 5; CLUSTER {t}_1 USING {t}_1_pkey; CLUSTER {t}_1"],
    "truncated": [*PARTITION_STATEMENTS, "TRUNCATE {t}; INSERT INTO {t} VALUES (12, 1)"],
    "vacuumed": [*PARTITION_STATEMENTS, "VACUUM FULL {t}"],
}


def main() -> tuple[bool, str]:
    with start_servers() as (cluster, kafka), ExitStack() as cleanup:
        case = Case("shop", cluster, kafka, cleanup, not options.control)
        case.create_postgres(*(SETUP_SQL.format(t=name) for name in options.case), "CREATE ROLE debezium LOGIN REPLICATION",
                             "GRANT SELECT ON ALL TABLES IN SCHEMA public TO debezium", publication="ALL TABLES WITH (publish_via_partition_root)")
        case.start_mirroring({"database.user": "debezium"})
        if "excluded" in options.case:
            cluster.execute("ALTER TABLE excluded DROP COLUMN excluded_note")
        for name in options.case:
            case.execute_sql(*(sql.format(t=name) for sql in (STATEMENTS_BY_NAME[name] if case.has_trigger else PARTITION_STATEMENTS)))
        case.wait_for_watermark(get_micros() + 3_000_000)
        outcomes = {name: print_outcome(name, case.compare_rows(f"SELECT {name}_id, {name}_value FROM {name}", delay_seconds=0)) for name in options.case}
    return summarize_outcomes(outcomes, (EQUAL,))


options = parse_options(list(STATEMENTS_BY_NAME))
run_main("unlogged_check_fails_valid_tables", main)
