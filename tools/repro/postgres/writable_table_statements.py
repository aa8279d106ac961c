#!/usr/bin/env python3
"""Compares statements on writable tables with PostgreSQL: boundary values, and random histories on tables of several files."""

import os
import random
from collections.abc import Iterator

from case_runner import Context, run_cases
from cluster import require, shorten_text
from pgwire import Connection, SqlError

SCRIPTS = (
    "CREATE TABLE t(a int); INSERT INTO t VALUES(1); ALTER TABLE t ADD b timestamptz DEFAULT now(); INSERT INTO t(a) VALUES(2); SELECT count(b),count(distinct b) FROM t; TRUNCATE t",
    "CREATE TABLE t(a int); INSERT INTO t VALUES(1); ALTER TABLE t ADD b date DEFAULT current_date; INSERT INTO t(a) VALUES(2)",
    "CREATE TABLE t(a int,b real DEFAULT 0.1); INSERT INTO t(a) VALUES(1); INSERT INTO t VALUES(2,0.1); ALTER TABLE t ALTER b TYPE float8; INSERT INTO t(a) VALUES(3)",
    "CREATE TABLE t(a int,b numeric(5,1) DEFAULT 1.26); INSERT INTO t(a) VALUES(1); INSERT INTO t VALUES(2,3.3); ALTER TABLE t ALTER b TYPE numeric(25,3); INSERT INTO t VALUES(3,1.111); TABLE t; ALTER TABLE t ALTER b TYPE numeric; TABLE t; DELETE FROM t WHERE a=3",
    "CREATE TABLE t(a int,b int); INSERT INTO t VALUES(1,5),(2,6); ALTER TABLE t ALTER b TYPE numeric(14,2); TABLE t; ALTER TABLE t ALTER b TYPE numeric; TABLE t; DELETE FROM t WHERE a=1",
    "CREATE TABLE t(a int); INSERT INTO t VALUES(1); ALTER TABLE t ADD b int NOT NULL",
    "CREATE TABLE t(a numeric UNIQUE); INSERT INTO t VALUES(1.0); INSERT INTO t VALUES(1.00)",
    "CREATE TABLE t(a float8 UNIQUE); INSERT INTO t VALUES(0),('NaN'); INSERT INTO t VALUES('-0'); INSERT INTO t VALUES('NaN')",
    "CREATE TABLE t(a interval UNIQUE); INSERT INTO t VALUES('1 day'); INSERT INTO t VALUES('24 hours')",
    "CREATE TABLE t(a int UNIQUE DEFAULT 7,b int); INSERT INTO t(b) VALUES(1); INSERT INTO t(b) VALUES(2); INSERT INTO t VALUES(NULL,3),(NULL,4)",
    "CREATE TABLE t(a bigint PRIMARY KEY); INSERT INTO t VALUES(-9223372036854775808),(9223372036854775807); INSERT INTO t VALUES(9223372036854775807); INSERT INTO t VALUES(-9223372036854775808); INSERT INTO t VALUES(NULL); ALTER TABLE t ALTER a DROP NOT NULL",
    "CREATE TABLE t(a char(3),b varchar(2)); INSERT INTO t VALUES('a','ab  '); INSERT INTO t VALUES('abcd','a'); INSERT INTO t SELECT 'b','abc'::text; UPDATE t SET b=a; SELECT a||'x',b||'x' FROM t",
    "CREATE TABLE t AS SELECT 1.50 a,2::numeric/3 b,NULL c,'x' d,ARRAY[1,NULL] e,'{\"a\": 1.0}'::jsonb f,'\\x00'::bytea g,'infinity'::timestamp h,'1 mon -2 days'::interval i,'24:00'::time j,'NaN'::numeric k; INSERT INTO t TABLE t; UPDATE t SET a=a*1.25",
    "CREATE TABLE t(a int,b numeric(6,2),c timestamp(0)); INSERT INTO t VALUES(1.5,1.005,'2020-01-01 00:00:00.6'),(2.5::float8,'NaN',NULL); INSERT INTO t VALUES(1,10000,NULL); UPDATE t SET b=b/3",
    "CREATE TABLE u(a numeric(6,2)); INSERT INTO u VALUES(9999.99),(9999.99),(1); CREATE TABLE t AS SELECT sum(a) s,max(a) m,max(a)*2 x,coalesce(max(a),0) c FROM u; INSERT INTO t VALUES(1.23456,1.23456,1.23456,1.23456); DROP TABLE u",
    "CREATE TABLE t AS SELECT 1.5 a; INSERT INTO t VALUES(123456.789)",
    "CREATE TABLE t(a int,b int); INSERT INTO t VALUES(1,2),(2,0); UPDATE t SET a=b,b=a; TABLE t; UPDATE t SET (a,b)=(b,a); MERGE INTO t USING (VALUES(1),(2),(NULL)) s(k) ON a=k WHEN MATCHED AND b=0 THEN DELETE WHEN MATCHED THEN UPDATE SET b=10/b WHEN NOT MATCHED THEN INSERT DEFAULT VALUES",
    "CREATE TABLE t(a int,b int DEFAULT 3); INSERT INTO t VALUES(1,9); ALTER TABLE t DROP b; ALTER TABLE t ADD b int DEFAULT 4; INSERT INTO t SELECT 2; INSERT INTO t(b,a) SELECT 7,8",
    "CREATE TABLE t(a int); INSERT INTO t VALUES(1); CREATE TEMP TABLE t AS TABLE t; UPDATE t SET a=2; DELETE FROM w.t WHERE a IN(TABLE t); TABLE t; DROP TABLE t",
    "CREATE TABLE t(a int); INSERT INTO t VALUES(1),(2); BEGIN; DECLARE c CURSOR FOR TABLE t; DELETE FROM t; INSERT INTO t VALUES(5); FETCH ALL c; COMMIT",
    "CREATE TABLE t(a int); PREPARE p AS SELECT count(*),sum(a) FROM t; EXECUTE p; INSERT INTO t VALUES(1); EXECUTE p; BEGIN; UPDATE t SET a=4; EXECUTE p; ROLLBACK; EXECUTE p; CREATE MATERIALIZED VIEW m AS TABLE t; INSERT INTO t VALUES(2); TABLE m; ALTER TABLE t RENAME a TO z; ALTER TABLE t ADD a int; REFRESH MATERIALIZED VIEW m; TABLE m; DROP TABLE t",
    "CREATE TABLE t(a text COLLATE \"C\",b int[] DEFAULT '{1}',c bool DEFAULT true,d money DEFAULT 1,e bytea DEFAULT 'ab'); INSERT INTO t(a) VALUES('B'),('a'); SELECT min(a) FROM t; UPDATE t SET b=DEFAULT,c=DEFAULT,d=DEFAULT,e=DEFAULT WHERE a='a'",
)


def run_statement(connection: Connection, sql: str) -> object:
    try:
        return sorted(connection.execute(sql).rows, key=str)
    except SqlError as error:
        return error.sqlstate


def generate_history(generator: random.Random, table_kind: str, constraint: str) -> Iterator[str]:
    yield f"CREATE {table_kind} TABLE t (id int {constraint}, v int DEFAULT 3, s text, n numeric(12,2))"
    is_in_transaction = False
    for index in range(100):
        start, count, divisor = generator.randrange(60000), generator.choice((1, 3, 70, 5000, 40000)), generator.randrange(2, 9)
        statement = generator.choice([
            f"INSERT INTO t SELECT g, nullif(g % {divisor}, 0), md5(g::text), g / 7.0 FROM generate_series({start}, {start + count}) g "
            "WHERE NOT EXISTS (SELECT FROM t WHERE id = g)",
            *[f"INSERT INTO t (id) VALUES ({100000 + index})"] * 5,
            f"UPDATE t SET v = v + 1, s = nullif(left(s, {divisor * 3}), '') WHERE id % {divisor} = 1",
            f"DELETE FROM t WHERE id BETWEEN {start} AND {start + count} OR v = {divisor}",
            f"UPDATE t SET n = u.v FROM t u WHERE u.id = t.id + {divisor} AND u.id < {start}",
            f"MERGE INTO t USING (SELECT generate_series({start}, {start + count // 4}) g) q ON id = g WHEN MATCHED AND v > {divisor} THEN DELETE "
            "WHEN MATCHED THEN UPDATE SET v = DEFAULT WHEN NOT MATCHED THEN INSERT (id, n) VALUES (g, 1) "
            "WHEN NOT MATCHED BY SOURCE AND id % 97 = 0 THEN DELETE",
            f"ALTER TABLE t ADD c{index} int DEFAULT {divisor}",
            "ALTER TABLE t ALTER v TYPE bigint",
            *(("COMMIT", "ROLLBACK", "SAVEPOINT s", "ROLLBACK TO s") if is_in_transaction
              else ("BEGIN; SAVEPOINT s", "BEGIN ISOLATION LEVEL REPEATABLE READ; SAVEPOINT s"))])
        is_in_transaction = statement.startswith("BEGIN") or (is_in_transaction and statement not in ("COMMIT", "ROLLBACK"))
        yield statement
        yield "SELECT v, count(*), sum(id), sum(n), sum(length(s)), max(s), count(n) FROM t GROUP BY v"


def check_statements(context: Context, is_control: bool) -> None:
    generator = random.Random(int(os.environ.get("REPRO_SEED", "1")))
    scripts = [script.split("; ") + ["TABLE t"] for script in SCRIPTS]
    if not is_control:
        scripts += [list(generate_history(generator, *variant)) for variant in (("", ""), ("TEMP", ""), ("", "UNIQUE"))]
    context.cluster.execute("CREATE SCHEMA w AUTHORIZATION livemirror")
    with context.create_database("CREATE SCHEMA w").open_connection() as reference, context.cluster.connect() as mirror:
        for (name,) in reference.execute("SELECT pubname FROM pg_publication").rows:
            reference.execute(f"DROP PUBLICATION {name}")
        for script in scripts:
            for sql in ("SET search_path = w", *script, "ROLLBACK", "DROP TABLE IF EXISTS t CASCADE"):
                expected, actual = run_statement(reference, sql), run_statement(mirror, sql)
                require(expected == actual, f"{script[0]}: {sql}: expected={shorten_text(expected)} actual={shorten_text(actual)}")


run_cases("writable_table_statements", check_statements)
