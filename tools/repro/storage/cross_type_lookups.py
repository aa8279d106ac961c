#!/usr/bin/env python3
"""Compares lookups, joins and cached aggregates whose operands have another type than the indexed column with PostgreSQL.

Each column type has a table with that primary key and an index on a second such column. The session's time zone changes between queries.
"""

import argparse
import random
import sys
import time
from collections import Counter
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))

from cluster import encode_heartbeat, encode_transaction, get_micros, run_main, shorten_text, wait_until
from fault_cluster import create_fault_cluster, log_event
from pgwire import Connection, Row, SqlError, quote_literal
from postgres_source import Server

parser = argparse.ArgumentParser(description=__doc__)
parser.add_argument("--seed", type=int, default=1)
parser.add_argument("--seconds", type=int, default=90)
OPTIONS = parser.parse_args()

# Each family has its types, its edge values, and an expression of n for the other rows.
FAMILIES = (
    (("smallint", "integer", "bigint", "numeric(9,2)", "numeric(18,0)", "numeric(18,9)", "numeric(7,-2)", "numeric(30,4)", "numeric", "real", "float8"),
     ("0", "-0", "1", "-1", "1.5", "-1.5", "1.50", "0.1", "0.005", "-0.005", "100", "150", "32767", "-32768", "32768", "16777216", "16777217", "2147483647", "-2147483648", "4294967297",
      "9007199254740992", "9007199254740993", "999999999999999999", "9223372036854775807", "-9223372036854775808", "9223372036854775808", "1e25", "NaN", "Infinity", "-Infinity"), "1000 + n * 7"),
    (("date", "timestamp", "timestamp(0)", "timestamptz"),
     ("2027-03-14", "2027-03-14 02:30", "2027-03-14 03:30", "2027-03-14 07:30", "2027-03-13 23:59:59.999999", "2027-03-15", "2027-11-07 01:30", "2027-11-07 05:30", "2027-11-07 06:30", "2027-11-07", "2011-12-30", "2011-12-31",
      "2000-01-01", "1999-12-31 23:59:59.5", "1970-01-01", "0001-01-01 BC", "200000-01-01", "5000000-01-01", "infinity", "-infinity"), "date '2015-01-01' + n"),
    (("text", "varchar(6)", "char(4)", "citext"), ("", " ", "a", "A", "a ", "a   ", "A ", "ab", "aB", "É", "é", "İ", "ß", "abcdefgh", "abcd", "a\t"), "'m' || to_hex(n)"),
    (("time", "time(0)", "interval"), ("00:00", "24:00", "23:59:59.999999", "12:00:00.5", "12:00:01", "1 day", "1 mon", "30 days", "-01:00"), "interval '1 hour' + n * interval '1 second'"))
TIME_ZONES = ("UTC", "America/New_York", "Pacific/Apia", "Asia/Kolkata")


def main() -> tuple[bool, str]:
    generator, counts = random.Random(OPTIONS.seed), Counter()
    pick = generator.choice
    with create_fault_cluster() as cluster:
        server = Server(cluster.directory / "postgres", 18)
        server.initialize_directory()
        server.start_server()
        cluster.exit_stack.callback(server.stop_server)
        oracle = Connection(server.port, "-c enable_indexscan=off -c enable_bitmapscan=off", 60, "postgres")
        oracle.execute("CREATE EXTENSION citext")
        cluster.start_nodes(1, 2, 3)
        cluster.wait_until_ready(1, 2, 3)
        mirror, tables, valid_values, changes = cluster.open_connection(1), {}, {}, []
        for types, values, expression in FAMILIES:
            for type_name in types:
                table = tables[type_name] = f"t{len(tables)}"
                for connection in (mirror, oracle):
                    connection.execute(f"CREATE TABLE {table} (k {type_name} PRIMARY KEY, v {type_name}, n integer); CREATE INDEX ON {table} (v)")
                valid_values[type_name] = [value for value in values if oracle.execute("SELECT pg_input_is_valid($1, $2)", (value, type_name)).rows == [("t",)]]
                oracle.execute(f"INSERT INTO {table} SELECT {expression}, {expression}, n FROM generate_series(100, 3000) n ON CONFLICT DO NOTHING")
                for index, value in enumerate(valid_values[type_name]):
                    oracle.execute(f"INSERT INTO {table} VALUES ({quote_literal(value)}, {quote_literal(value)}, {index}) ON CONFLICT DO NOTHING")
                changes += [{"op": "insert", "table": table, "row": dict(zip("kvn", row))} for row in oracle.execute(f"TABLE {table}").rows]
        mirror.execute("CREATE SOURCE shard")
        ingest = cluster.open_ingest("shard")
        ingest.send(encode_transaction(1, get_micros(), changes) + encode_heartbeat(get_micros()))
        wait_until(lambda: mirror.execute("SELECT count(*) FROM t0"), "the rows are visible")
        deadline, sequence = time.monotonic() + OPTIONS.seconds, 1

        def generate_literal(types: tuple[str, ...]) -> str:
            type_name = pick(types)
            return f"{quote_literal(pick(valid_values[type_name]))}::{type_name}"

        def execute_query(connection: Connection, sql: str) -> Counter[Row] | SqlError:
            try:
                return Counter(connection.execute(sql).rows)
            except SqlError as error:
                return error

        while time.monotonic() < deadline:
            types = pick((FAMILIES[0], *FAMILIES))[0]
            type_name, other_type, column, operator = pick(types), pick(types), pick("kv"), pick(("=", "=", "<", "<=", ">", ">=", "<>"))
            table, other = tables[type_name], tables[other_type]
            template = pick((f"{column} {operator} {{0}}", f"{column} {operator} {{0}}", f"{column} BETWEEN {{0}} AND {{1}}", f"{column} IN ({{0}}, {{1}})", f"{column} = ANY (ARRAY[{{0}}, {{1}}])",
                             f"{column} = {{0}} OR {column} = {{1}}", f"{column}::{other_type} {operator} {{0}} AND n < 100", f"{column} NOT IN ({{0}}, {{1}})", f"{column} {operator} (SELECT {{0}})",
                             f"{column} IN (SELECT v FROM {other} WHERE n < 100 AND n % 3 = {generator.randrange(3)})", f"{column} IS NOT DISTINCT FROM {{0}}",
                             f"NOT EXISTS (SELECT 1 FROM {other} o WHERE o.{pick('kv')} = t.{column}) AND n < 100"))
            template = pick((f"SELECT count(*), sum(n), min(n), max(n) FROM {table} t WHERE {template}", f"SELECT n FROM {table} t WHERE ({template}) AND n < 200",
                             f"SELECT t.n, o.n FROM {other} o JOIN {table} t ON t.{column} = o.v WHERE o.n = {generator.randrange(20)} OR o.v = {generate_literal((other_type,))}"))
            for _ in range(4):
                sql, time_zone = template.format(generate_literal((other_type,)), generate_literal((other_type,))), pick(TIME_ZONES)
                actual, expected = (execute_query(connection, f"SET TimeZone = '{time_zone}'; {sql}") for connection in (mirror, oracle))
                if isinstance(actual, SqlError) or isinstance(expected, SqlError):
                    counts[f"errors {getattr(actual, 'sqlstate', None)}/{getattr(expected, 'sqlstate', None)}"] += 1
                    if not isinstance(expected, SqlError) and actual.sqlstate != "0A000":
                        log_event(f"ERROR {type_name} {sql}: {actual}")
                    continue
                counts["compared"] += 1
                if actual != expected:
                    counts["mismatches"] += 1
                    log_event(f"MISMATCH {type_name}/{other_type} {time_zone} {sql}: missing={list(expected - actual)[:3]} unexpected={shorten_text(list(actual - expected)[:3])}")
                    break
                oracle.execute("SET TimeZone = UTC")
                rows = oracle.execute(f"UPDATE {table} SET v = {generate_literal((type_name,))} WHERE n = {generator.randrange(20)} RETURNING *").rows
                sequence, timestamp = sequence + 1, get_micros()
                ingest.send(encode_transaction(sequence, timestamp, [{"op": "update", "table": table, "row": dict(zip("kvn", row))} for row in rows]) + encode_heartbeat(timestamp))
                mirror.execute(f"SET min_snapshot_timestamp = '{timestamp}'")
        return not counts["mismatches"], str(dict(counts))


run_main("cross_type_lookups", main)
