#!/usr/bin/env python3
"""Repeats random aggregates while rows, settings, parameters and a writable table change, and compares each run with PostgreSQL."""

import argparse
import random
import sys
import time
from collections import Counter
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))

from cluster import encode_heartbeat, encode_transaction, get_micros, run_main, shorten_text
from fault_cluster import create_fault_cluster, log_event
from pgwire import Connection, Row, SqlError, format_timestamp
from postgres_source import Server

parser = argparse.ArgumentParser(description=__doc__)
parser.add_argument("--seed", type=int, default=1)
parser.add_argument("--seconds", type=int, default=90)
OPTIONS = parser.parse_args()

ROW_COUNT = 12_000
# Daylight saving time ends in New York at this instant.
BASE_MICROS = 1_825_567_200_000_000
CREATE_TABLE = "CREATE TABLE item (id integer PRIMARY KEY, hub integer, state text, name citext, code char(3), amount numeric, price numeric(9,2), ratio float8, seen timestamptz, local timestamp, span interval, flag boolean)"
RANDOM_ROW = (f"nullif((random() * 9)::integer, 9), (ARRAY['a', 'A', 'b', '', NULL])[random(1, 5)], (ARRAY['a', 'A', 'b', NULL])[random(1, 4)], (ARRAY['a', 'a ', 'b'])[random(1, 3)], "
              "CASE WHEN random() < 0.0003 THEN (ARRAY['NaN', 'Infinity', '-Infinity', '0.00001', '1e30'])[random(1, 5)]::numeric ELSE random(0, 99) END, "
              "CASE WHEN random() < 0.0003 THEN 'NaN' ELSE random(-99.99, 99.99) END, random(-8, 8) / 4.0, "
              f"CASE WHEN random() < 0.01 THEN (ARRAY['infinity', '-infinity', NULL])[random(1, 3)]::timestamptz ELSE timestamptz '{format_timestamp(BASE_MICROS)}' + random(-300, 300) * interval '1 second' END, "
              "timestamp '2027-11-07 02:00' + random(-300, 300) * interval '1 second', random(0, 3) * interval '1 day' + random(0, 48) * interval '1 hour', random() < 0.999")
KEYS = ("hub", "state", "lower(name)", "code", "flag", "seen::date", "date_trunc('hour', seen)", "extract(hour FROM seen)::integer", "to_char(seen, 'HH24')", "left(seen::text, 13)", "local::timestamptz > {time}",
        "hub = {number}", "hub + {number}", "current_setting('app.hub')", "seen < {time}", "date_bin('5 minutes', local, '2000-01-01')", "left(span::text, 3)", "round(price, -2)::numeric(9,0)", "hub IN (SELECT hub FROM selected)")
AGGREGATES = ("count(*)", "sum(amount)", "avg(amount)", "sum(price)", "avg(hub)", "var_pop(hub)", "stddev(price)", "min(amount)", "max(amount)", "max(price)", "min(price)", "max(seen)", "min(local::timestamptz)", "max(id)", "min(id)",
              "sum(ratio)", "sum(span)", "bool_and(flag)", "count(DISTINCT hub)", "count(DISTINCT name)", "lower(max(name))", "max(state)", "bit_xor(id)", "sum(hub * {number})", "count(*) FILTER (WHERE seen < {time})",
              "count(*) FILTER (WHERE hub = {number})", "percentile_disc(0.9) WITHIN GROUP (ORDER BY price)", "percentile_cont(0.5) WITHIN GROUP (ORDER BY hub)", "sum(price::numeric * amount)",
              "sum(hub) FILTER (WHERE state = {text})", "max({time} - seen) FILTER (WHERE isfinite(seen))", "sum(CASE WHEN seen > {time} THEN 1 ELSE 0 END)")
FILTERS = ("hub = {number}", "hub IN ({number}, {number})", "hub NOT IN ({number}, {number})", "hub > {number}", "state = {text}", "name = {text}", "code = {text}", "state IN ({text}, {text})", "seen < {time}", "seen <= {time}", "seen > {time}",
           "seen >= {time}", "seen BETWEEN {time} - interval '100 seconds' AND {time}", "local < {time}", "local >= {time}::timestamp", "(seen < {time} OR hub = {number})", "NOT seen > {time}", "seen = {time}",
           "seen + interval '1 day' < {time} + interval '24 hours'", "hub = current_setting('app.hub')::integer", "hub IN (SELECT hub FROM selected)", "hub = (SELECT max(hub) FROM selected)", "hub = ANY (ARRAY(SELECT hub FROM selected))",
           "seen < '2027-11-07 01:58'", "flag", "hub IS NOT DISTINCT FROM nullif({number}, 3)", "ratio = {number}", "amount = {number}", "price > {number}", "id > (SELECT max(id) - 3000 FROM item)")


def main() -> tuple[bool, str]:
    generator, counts = random.Random(OPTIONS.seed), Counter()
    pick = generator.choice
    with create_fault_cluster() as cluster:
        server = Server(cluster.directory / "postgres", 18)
        server.initialize_directory()
        server.start_server()
        cluster.exit_stack.callback(server.stop_server)
        oracle, writer = (Connection(server.port, "", 60, "postgres") for _ in range(2))
        writer.execute(f"CREATE EXTENSION citext; SELECT setseed(1.0 / {OPTIONS.seed})")
        cluster.start_nodes(1, 2, 3)
        cluster.wait_until_ready(1, 2, 3)
        mirror = cluster.open_connection(1)
        for connection in (mirror, oracle):
            connection.execute(f"{CREATE_TABLE}; CREATE TEMP TABLE selected (hub integer); INSERT INTO selected VALUES (1); SET app.hub = 1")
        mirror.execute("CREATE SOURCE shard")
        ingest, sequence = cluster.open_ingest("shard"), 0

        def replace_rows(id_query: str) -> None:
            nonlocal sequence
            changes = [{"op": "delete", "table": "item", "key": {"id": row[0]}} for row in writer.execute(f"DELETE FROM item WHERE id IN ({id_query}) RETURNING id").rows]
            result = writer.execute(f"INSERT INTO item SELECT n, {RANDOM_ROW} FROM (SELECT random(1, {2 * ROW_COUNT}) n FROM generate_series(1, {len(changes) or ROW_COUNT * (sequence == 0)} * 2)) s "
                                    "ON CONFLICT DO NOTHING RETURNING *")
            changes += [{"op": "insert", "table": "item", "row": dict(zip(result.columns, row))} for row in result.rows]
            sequence, timestamp = sequence + 1, get_micros()
            ingest.send(encode_transaction(sequence, timestamp, changes) + encode_heartbeat(timestamp))
            mirror.execute(f"SET min_snapshot_timestamp = '{timestamp}'")

        def execute_query(connection: Connection, sql: str, parameters: list[str]) -> Counter[Row] | SqlError:
            try:
                return Counter(connection.execute(sql, parameters).rows)
            except SqlError as error:
                return error

        replace_rows("0")
        time.sleep(8)
        deadline = time.monotonic() + OPTIONS.seconds
        while time.monotonic() < deadline:
            keys, filters = generator.sample(KEYS, pick((0, 1, 1, 2))), generator.sample(FILTERS, pick((0, 1, 1, 2, 3)))
            template = (f"SELECT {', '.join(keys + generator.sample(AGGREGATES, generator.randint(1, 3)))} FROM item" + f" WHERE {' AND '.join(filters)}" * bool(filters)
                        + f" GROUP BY {', '.join(str(index + 1) for index in range(len(keys)))}" * bool(keys))
            uses_parameters, micros, number, text, changes_number = generator.random() < 0.5, BASE_MICROS - 60_000_000, 1, "a", generator.random() < 0.5
            for _ in range(9):
                micros += pick((0, 1, 1_000_000, 20_000_000, 50_000_000, -3_000_000))
                number, text = (generator.randrange(9), pick(("a", "A", "a ", "b", ""))) if changes_number else (number, text)
                sql, parameters = template, []
                for name, value, cast in (("{time}", format_timestamp(micros), "::timestamptz"), ("{number}", str(number), "::integer"), ("{text}", text, "")):
                    while name in sql:
                        parameters += [value] * uses_parameters
                        sql = sql.replace(name, (f"${len(parameters)}" if uses_parameters else f"'{value}'") + cast, 1)
                        value = str(number // 2) if name == "{number}" else value
                if generator.random() < 0.25:
                    statement = pick((f"SET TimeZone = '{pick(('UTC', 'America/New_York', 'America/New_York', 'Pacific/Pitcairn'))}'", f"SET app.hub = {generator.randrange(9)}", f"UPDATE selected SET hub = {generator.randrange(9)}"))
                    for connection in (mirror, oracle):
                        connection.execute(statement)
                actual, expected = (execute_query(connection, sql, parameters) for connection in (mirror, oracle))
                if isinstance(actual, SqlError) or isinstance(expected, SqlError):
                    counts[f"errors {getattr(actual, 'sqlstate', None)}/{getattr(expected, 'sqlstate', None)}"] += 1
                    if not isinstance(expected, SqlError) and actual.sqlstate != "0A000":
                        log_event(f"ERROR {sql}: {actual}")
                    break
                counts["compared"] += 1
                if actual != expected:
                    counts["mismatches"] += 1
                    mirror.execute("SET aggregate_cache = off")
                    log_event(f"MISMATCH is_scan_right={execute_query(mirror, sql, parameters) == expected} {mirror.parameters['TimeZone']} {sql} {parameters}: "
                              f"missing={list(expected - actual)[:2]} unexpected={shorten_text(list(actual - expected)[:2])}")
                    mirror.execute("RESET aggregate_cache")
                    break
                replace_rows(pick((f"SELECT id FROM item WHERE id % 397 = {generator.randrange(397)}", f"SELECT id FROM item ORDER BY {pick(('amount', 'price', 'id', 'flag'))} {pick(('', 'DESC'))} LIMIT 12")))
        log_event(mirror.execute("EXPLAIN ANALYZE SELECT hub, count(*) FROM item GROUP BY 1;" * 3).rows[-12:])
        return not counts["mismatches"], str(dict(counts))


run_main("cached_aggregates_with_settings", main)
