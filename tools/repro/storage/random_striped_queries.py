#!/usr/bin/env python3
"""Compares random nested queries with and without stripes at one snapshot, during changes, DDL and kills of scan workers."""

import argparse
import itertools
import random
import sys
import threading
import time
from collections import Counter
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))
from cluster import Cluster, Record, encode_heartbeat, encode_transaction, get_micros, require, run_main, start_cluster, wait_until
from pgwire import Connection, SqlError

SOURCE_NAMES = ("first", "second")
WORKER_COUNT = 3
ROW_COUNTS = {"fact": 3000, "detail": 1500, "tenant": 1200, "tenant_item": 2000, "region": 300}
SETUP_STATEMENTS = [f"CREATE TABLE {name} (id bigint PRIMARY KEY, k integer, a integer, t text)" for name in ROW_COUNTS] + [
    *(f"CREATE SOURCE {name}" for name in SOURCE_NAMES), "CREATE INDEX ON detail (k)",
    "ALTER TABLE tenant SET SHARD KEY (k)", "ALTER TABLE tenant_item SET SHARD KEY (k)", "ALTER TABLE region SET REFERENCE SOURCE first",
    "CREATE ROLE analyst", f"GRANT SELECT ON {', '.join(ROW_COUNTS)} TO analyst", "ALTER TABLE fact ENABLE ROW LEVEL SECURITY",
    "CREATE POLICY visible ON fact USING (a % 3 > 0 OR k IN (SELECT k FROM region WHERE a < 20))"]
ALL_COLUMNS = "_source, id, k, a, t"


class QueryGenerator:
    """Each relation has ALL_COLUMNS, and its rows do not depend on the plan."""

    def __init__(self, generator: random.Random) -> None:
        self.generator, self.choose = generator, lambda *options: generator.choice(options)

    def create_relation(self, depth: int) -> str:
        choose = self.choose
        if depth <= 0:
            condition = choose("true", "true", "a < 50", "a % 7 = 1", "t LIKE '%1%'", "k IS NULL OR a > 90", "k BETWEEN 10 AND 200", "id > 900",
                               "_source = 'second'", "k IN (3, 4, 50, 77)", "a < 0")
            return f"(SELECT {ALL_COLUMNS} FROM {choose(*ROW_COUNTS)} WHERE {condition})"
        left, right = self.create_relation(depth - 1), self.create_relation(self.generator.randrange(depth))
        key_names = choose([], ["_source"], ["_source"]) + choose(["k"], ["id"], ["k", "a"])
        keys = ", ".join(choose(key_names, key_names, ["_source"], ["t"], ["a", "_source"]))
        condition = " AND ".join([f"l.{name} = r.{name}" for name in key_names] + choose([], [], ["l.a < r.a"], ["r.a > 40"]))
        order = f"a {choose('', 'DESC')}, id, _source, k, t"
        aggregates = ", ".join(name if name in keys.split(", ") else f"{choose(*options)} AS {name}" for name, options in {
            "_source": ["min(_source)"], "id": ["sum(id)::bigint", "count(*)"], "k": ["max(k)", "count(DISTINCT k)::int"],
            "a": ["count(DISTINCT a)::int", "percentile_disc(0.5) WITHIN GROUP (ORDER BY a)", "min(a)"], "t": ["max(t)"]}.items())
        join = (f"SELECT {choose('l._source', 'r._source', 'coalesce(l._source, r._source)')} AS _source, {choose('l', 'r')}.id, {choose('l', 'r')}.k,"
                f" coalesce(l.a, 1) + coalesce(r.a, 2) AS a, r.t FROM {left} l {choose('', '', 'LEFT', 'RIGHT', 'FULL')} JOIN {right} r ON {condition}")
        return "(" + choose(
            join, join, join,
            f"SELECT * FROM {left} l WHERE {choose('', 'NOT', 'a < 10 OR')} EXISTS (SELECT FROM {right} r WHERE {condition})",
            f"SELECT * FROM {left} l WHERE a {choose('', 'NOT')} IN (SELECT a FROM {right} r WHERE {condition})",
            f"SELECT * FROM {left} l WHERE ({keys}) {choose('', 'NOT')} IN (SELECT {keys} FROM {right} r)",
            f"SELECT _source, id, k, (SELECT {choose('count(*)::int', 'max(r.a)')} FROM {right} r WHERE {condition}) AS a, t FROM {left} l",
            f"SELECT {aggregates} FROM {left} l GROUP BY {choose(keys, keys, f'ROLLUP ({keys})')}",
            f"SELECT DISTINCT _source, id % 5 AS id, k, a % 2 AS a, left(t, 2) AS t FROM {left} l",
            f"SELECT DISTINCT ON ({keys}) * FROM {left} l ORDER BY {keys}, {order}",
            f"SELECT * FROM {left} l ORDER BY {order} LIMIT {choose(1, 20, 700, 'ALL')} OFFSET {choose(0, 0, 30)}",
            f"SELECT _source, id, k, {choose('count(*)', 'rank()', 'sum(k)')} OVER (PARTITION BY {keys} ORDER BY a)::int AS a, t FROM {left} l",
            f"SELECT {ALL_COLUMNS} FROM (SELECT *, row_number() OVER (PARTITION BY {keys} ORDER BY {order}) AS n FROM {left} l) q WHERE n <= 2",
            f"SELECT _source, id % 3 AS id, k, 1 AS a, 'x' AS t FROM {left} l {choose('UNION', 'INTERSECT', 'EXCEPT')} {choose('', 'ALL')}"
            f" SELECT _source, id % 3, k, 1, 'x' FROM {right} r",
            f"{left} UNION ALL {right}",
            f"WITH shared AS {left} SELECT l.* FROM shared l JOIN shared r ON {condition}",
            f"SELECT _source, id, k, a + n AS a, t FROM {left} l, generate_series(1, a % 3) n") + ")"

    def create_query(self) -> str:
        columns = self.choose("*", "*", "count(*), sum(a), count(DISTINCT k)", "DISTINCT _source, a")
        return f"SELECT {columns} FROM {self.create_relation(self.choose(1, 1, 2, 2, 3))} q"


def create_change(generator: random.Random, operation: str, table: str, row_id: int) -> Record:
    values = {"k": generator.randrange(600) if generator.random() < 0.97 else None, "a": generator.randrange(100), "t": f"t{generator.randrange(200)}"}
    return {"op": operation, "table": table, "row": {"id": row_id, **values}}


def send_changes(cluster: Cluster, generator: random.Random, stop_event: threading.Event) -> None:
    ingests = [cluster.open_ingest(name) for name in SOURCE_NAMES]
    for sequence in itertools.count(1):
        for ingest in ingests:
            changes = [create_change(generator, "insert" if sequence == 1 else "update", table, row_id) for table, row_count in ROW_COUNTS.items()
                       for row_id in (range(row_count) if sequence == 1 else generator.sample(range(row_count), 5))]
            ingest.send(encode_transaction(sequence, get_micros(), changes) + encode_heartbeat(get_micros()))
        if stop_event.wait(0.1):
            return


def inject_faults(cluster: Cluster, generator: random.Random, stop_event: threading.Event) -> None:
    for index in itertools.count():
        if stop_event.wait(10):
            return
        table = generator.choice(list(ROW_COUNTS))
        cluster.execute(f"ALTER TABLE {table} ADD COLUMN added_{index} integer DEFAULT 1", f"CREATE INDEX ON {table} (added_{index}, a)")
        cluster.kill_nodes([generator.choice(cluster.nodes[3:])["pid"]])
        cluster.run_command("start")
        cluster.refresh_status()
        cluster.execute(f"ALTER TABLE {table} DROP COLUMN added_{index}")


def read_rows(connection: Connection, sql: str, uses_cursor: bool) -> Counter[tuple[str | None, ...]]:
    if not uses_cursor:
        return Counter(map(tuple, connection.execute(sql).rows))
    connection.execute(f"DECLARE striped CURSOR FOR {sql}")
    return Counter(map(tuple, connection.execute("FETCH 7 striped").rows + connection.execute("FETCH ALL striped").rows))


def compare_query(connection: Connection, generator: random.Random, counts: Counter[str]) -> None:
    sql = QueryGenerator(generator).create_query()
    settings = (f"SET LOCAL snapshot_sources = '{generator.choice(('', 'first'))}'; SET LOCAL role = {generator.choice(('none', 'none', 'analyst'))};"
                f" SET LOCAL scan_stripe_rows = {generator.choice((1, 1, 13, 64))}; SET LOCAL exchange_min_rows = {generator.choice((0, 500, 200000))}")
    try:
        connection.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; " + settings)
        actual = read_rows(connection, sql, generator.random() < 0.3)
        counts["striped"] += "Striped fragments" in str(connection.execute("EXPLAIN ANALYZE " + sql).rows)
        connection.execute("SET LOCAL scan_stripe_rows = 0; SET LOCAL exchange_min_rows = 200000")
        expected = read_rows(connection, sql, False)
        mismatch = actual != expected and f"{(expected - actual).total()} missing rows, {(actual - expected).total()} extra rows"
    except SqlError as error:
        mismatch = str(error)
    connection.execute("ROLLBACK")
    counts["queries"] += 1
    if mismatch:
        counts["mismatches"] += 1
        print(f"{mismatch}: {settings}; {sql}", flush=True)


def main() -> tuple[bool, str]:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--seconds", type=int, default=60)
    arguments = parser.parse_args()
    counts: Counter[str] = Counter()
    with start_cluster() as cluster:
        cluster.run_command("start", "--scan-workers", str(WORKER_COUNT))
        cluster.refresh_status()
        cluster.execute(*SETUP_STATEMENTS)
        stop_event = threading.Event()
        threads = [threading.Thread(target=target, args=(cluster, random.Random(arguments.seed), stop_event)) for target in (send_changes, inject_faults)]
        try:
            threads[0].start()
            wait_until(lambda: min(cluster.get_saved_sequences().values()) > 10, "both sources are loaded")
            threads[1].start()
            generator, deadline = random.Random(arguments.seed), time.monotonic() + arguments.seconds
            with Connection(cluster.nodes[0]["sql_port"], "-c aggregate_cache=off -c statement_timeout=60s", 90) as connection:
                while time.monotonic() < deadline:
                    compare_query(connection, generator, counts)
            require(all(thread.is_alive() for thread in threads), "the sender or the fault injector has failed")
        finally:
            stop_event.set()
            for thread in filter(threading.Thread.is_alive, threads):
                thread.join()
    return counts["striped"] > 0 and counts["mismatches"] == 0, str(dict(counts))


run_main("random_striped_queries", main)
