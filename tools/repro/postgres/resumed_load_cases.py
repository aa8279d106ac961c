#!/usr/bin/env python3
"""A load loses its connection once, and resumes in chunks under writes or DDL. The control has no interruption."""

import random
import time
from collections.abc import Callable
from contextlib import nullcontext

from case_runner import Case, Context, run_cases
from cluster import wait_until
from postgres_source import repeat_action

ROW_COUNT = 2000
ROWS = f"FROM generate_series(1, {ROW_COUNT}) n"
PLAIN_TABLE = ("CREATE TYPE mood AS ENUM ('a', 'b')", "CREATE TABLE t (id int PRIMARY KEY, v int, w int, m mood)",
               f"INSERT INTO t SELECT n, n, -n, 'a' {ROWS}")
PARTITIONED_TABLE = ("CREATE TABLE t (id int PRIMARY KEY, v int) PARTITION BY RANGE (id)",
                     "CREATE TABLE low PARTITION OF t FOR VALUES FROM (0) TO (50)",
                     "CREATE TABLE high (v int, id int PRIMARY KEY)",
                     "ALTER TABLE t ATTACH PARTITION high FOR VALUES FROM (50) TO (9999)",
                     "CREATE TABLE spare (id int PRIMARY KEY, v int)", "INSERT INTO spare VALUES (-5, 5)",
                     f"INSERT INTO t SELECT n, n {ROWS}")
ENUM_KEY_TABLE = ("CREATE TYPE mood AS ENUM ('a', 'b')", "CREATE TABLE t (m mood, id int, PRIMARY KEY (m, id))",
                  f"INSERT INTO t SELECT CASE WHEN n < 1500 THEN 'a' ELSE 'b' END::mood, n {ROWS}")
ROOT_PUBLICATION = "TABLE control, t WITH (publish_via_partition_root)"


def start_resumed_load(context: Context, is_control: bool, *statements: str, publication: str = "TABLE control, t") -> None:
    source = context.create_database(*statements, publication=publication)
    context.create_source(source, options="WITH (load_rows_per_second = 500)")

    def has_phase(phase: str) -> bool:
        return f'"t": {phase}' in (context.get_source_status()[0][2] or "")

    wait_until(lambda: has_phase("copying"), "table t is being copied", 60)
    if not is_control:
        context.execute_sql("SELECT pg_terminate_backend(pid) FROM pg_locks WHERE locktype = 'advisory'")
        wait_until(lambda: not has_phase("copying") or has_phase("copying in chunks"), "the load has stopped")
        wait_until(lambda: has_phase("copying"), "the load has resumed")
    time.sleep(1)
    context.notes.append(f"is_chunked={has_phase('copying in chunks')}")


def name_case(name: str, case: Case) -> Case:
    case.__name__ = name
    return case


def create_ddl_case(name: str, setup: tuple[str, ...], *statements: str, publication: str = "TABLE control, t",
                    is_offline: bool = False, sql: str = "SELECT * FROM t") -> Case:
    def check_ddl(context: Context, is_control: bool) -> None:
        start_resumed_load(context, is_control, *setup, publication=publication)
        with context.suspend_cluster() if is_offline else nullcontext():
            context.execute_sql(*statements)
        context.compare_rows(sql, timeout=30, ddl_timeout=3)

    return name_case(name, check_ddl)


def create_key_case(name: str, key_type: str, key_sql: str, action: Callable[[Context], None] = lambda _: None) -> Case:
    """key_sql computes a key of key_type from the integer n."""
    def check_key(context: Context, is_control: bool) -> None:
        start_resumed_load(
            context, is_control, "CREATE COLLATION folded (provider = icu, locale = 'und-u-ks-level2', deterministic = false)"
            if "folded" in key_type else "SELECT", "CREATE DOMAIN amount AS numeric CHECK (VALUE >= 0)",
            f"CREATE TABLE t (n int UNIQUE, id {key_type}, v int, tenant int, PRIMARY KEY (tenant, id))",
            f"INSERT INTO t SELECT n, {key_sql}, 0, n % 2 {ROWS}")
        with context.source.open_connection() as connection:
            def write_rows() -> None:
                first, second = random.sample(range(1, ROW_COUNT * 2), 2)
                connection.execute(random.choice((
                    f"UPDATE t SET v = v + 1 WHERE n % 200 = {first % 200}", f"DELETE FROM t WHERE n = {first}",
                    f"INSERT INTO t SELECT n, {key_sql}, 0, n % 2 FROM (SELECT {first} n) s",
                    f"UPDATE t SET (n, id, tenant) = (SELECT n, {key_sql}, n % 2 FROM (SELECT {second} n) s) WHERE n = {first}")))

            with repeat_action(write_rows, 0.002):
                action(context)
                context.query_mirror("SELECT count(*) FROM t", 30)
        context.compare_rows("SELECT n, v, tenant FROM t")

    return name_case(name, check_key)


TEXT_KEY = "CASE WHEN n % 3 = 0 THEN upper(md5(n::text)) ELSE md5(n::text) END || E'\\\\''\\t\"é?%s{'"
ATTACH = "ALTER TABLE t ATTACH PARTITION spare FOR VALUES FROM (-10) TO (0)"
EXCHANGE_LABELS = ("ALTER TYPE mood RENAME VALUE 'a' TO 'c'; ALTER TYPE mood RENAME VALUE 'b' TO 'a'; "
                   "ALTER TYPE mood RENAME VALUE 'c' TO 'b'")
CASES = (
    create_ddl_case("rewrite", PLAIN_TABLE, "ALTER TABLE t ALTER v TYPE int USING v + 1"),
    create_ddl_case("attach", PARTITIONED_TABLE, ATTACH, publication=ROOT_PUBLICATION),
    create_ddl_case("detach", PARTITIONED_TABLE, "ALTER TABLE t DETACH PARTITION low", publication=ROOT_PUBLICATION),
    create_ddl_case("enum_label", PLAIN_TABLE, "ALTER TYPE mood RENAME VALUE 'a' TO 'c'"),
    create_ddl_case("enum_key_labels", ENUM_KEY_TABLE, EXCHANGE_LABELS),
    create_ddl_case("republish", PLAIN_TABLE, "ALTER PUBLICATION mirror DROP TABLE t", "UPDATE t SET v = 0",
                    "ALTER PUBLICATION mirror ADD TABLE t"),
    create_ddl_case("row_filter", PLAIN_TABLE, "ALTER PUBLICATION mirror SET TABLE control, t WHERE (id > 20 OR id < 21)"),
    create_ddl_case("add_column", PLAIN_TABLE, "ALTER TABLE t ADD x int DEFAULT 7"),
    create_ddl_case("replace_column", PLAIN_TABLE, "ALTER TABLE t DROP m, ADD m mood"),
    create_ddl_case("exchange_columns", PLAIN_TABLE,
                    "ALTER TABLE t RENAME v TO x; ALTER TABLE t RENAME w TO v; ALTER TABLE t RENAME x TO w",
                    sql="SELECT id, v, w FROM t"),
    create_ddl_case("truncate_partition", PARTITIONED_TABLE, "TRUNCATE low", publication=ROOT_PUBLICATION),
    create_ddl_case("reattach", PARTITIONED_TABLE, "ALTER TABLE t DETACH PARTITION low; UPDATE low SET v = 0; "
                    "ALTER TABLE t ATTACH PARTITION low FOR VALUES FROM (0) TO (50)", publication=ROOT_PUBLICATION),
    create_ddl_case("truncate", PLAIN_TABLE, "TRUNCATE t; INSERT INTO t VALUES (1), (1999)"),
    create_ddl_case("replace_table", PLAIN_TABLE, "CREATE TABLE u (LIKE t INCLUDING ALL); INSERT INTO u SELECT id, 0 FROM t; "
                    "DROP TABLE t; ALTER TABLE u RENAME TO t", publication="ALL TABLES"),
    create_ddl_case("offline_rewrite", PLAIN_TABLE, "ALTER TABLE t ALTER v TYPE int USING v + 1", is_offline=True),
    create_ddl_case("offline_attach", PARTITIONED_TABLE, ATTACH, publication=ROOT_PUBLICATION, is_offline=True),
    create_ddl_case("offline_writes", PARTITIONED_TABLE, "UPDATE t SET id = id + 5000 WHERE id % 3 = 0",
                    "UPDATE t SET id = id - 5000 WHERE id BETWEEN 5000 AND 5070", publication=ROOT_PUBLICATION, is_offline=True),
    create_ddl_case("generated_column", (
        "CREATE FUNCTION get_length(text) RETURNS int IMMUTABLE LANGUAGE plpgsql AS 'BEGIN RETURN length($1); END'",
        "CREATE TABLE t (id int PRIMARY KEY, g int GENERATED ALWAYS AS (get_length(body)) STORED, v int, body text)",
        "ALTER TABLE t ALTER body SET STORAGE EXTERNAL", f"INSERT INTO t (id, v, body) SELECT n, n, repeat('x', 2100 + n) {ROWS}"),
        "UPDATE t SET v = 1; UPDATE t SET body = 'y' WHERE id % 2 = 0; DELETE FROM t WHERE id % 3 = 0"),
    create_ddl_case("identity_index", ("CREATE TABLE t (id int PRIMARY KEY, v int NOT NULL UNIQUE)",
                                       "ALTER TABLE t REPLICA IDENTITY USING INDEX t_v_key", f"INSERT INTO t SELECT n, -n {ROWS}"),
                    "UPDATE t SET v = -v WHERE id % 2 = 0", "DELETE FROM t WHERE id % 3 = 0"),
    create_ddl_case("key_collation", ("CREATE TABLE t (id text PRIMARY KEY)", f"INSERT INTO t SELECT {TEXT_KEY} {ROWS}"),
                    'ALTER TABLE t ALTER id TYPE text COLLATE "en-x-icu"'),
    create_ddl_case("key_icu_collation", ("CREATE COLLATION numeric_order (provider = icu, locale = 'en-u-kn')",
                                          'CREATE TABLE t (id text COLLATE "en-x-icu" PRIMARY KEY)', f"INSERT INTO t SELECT n {ROWS}"),
                    "ALTER TABLE t ALTER id TYPE text COLLATE numeric_order"),
    create_ddl_case("key_order", ("CREATE TABLE t (a int, b int, PRIMARY KEY (a, b))", f"INSERT INTO t SELECT n, -n {ROWS}"),
                    "ALTER TABLE t DROP CONSTRAINT t_pkey, ADD PRIMARY KEY (b, a)"),
    create_key_case("text_key", "text", TEXT_KEY),
    create_key_case("icu_key", 'text COLLATE "en-x-icu"', TEXT_KEY),
    create_key_case("nondeterministic_key", "text COLLATE folded", TEXT_KEY),
    create_key_case("char_key", "char(12)", "n::text"),
    create_key_case("bytea_key", "bytea", "decode(md5(n::text), 'hex')"),
    create_key_case("domain_key", "amount", "n / 7.0"),
    create_key_case("float_key", "real", "n / 7.0"),
    create_key_case("timestamp_key", "timestamptz", "timestamptz '0001-06-01' + (n - 900) * interval '1 day 0.000001 s'"),
    create_key_case("interval_key", "interval", "(n - 900) * interval '1 day -1 s'"),
    create_key_case("killed_cluster", "uuid", "md5(n::text)::uuid", Context.restart_cluster),
)

if __name__ == "__main__":
    run_cases("resumed_load_cases", *CASES)
