#!/usr/bin/env python3
"""Compares optimized queries with plain evaluation at the same snapshot, under changes, ALTER TABLE and node faults.

The optimized side uses the aggregate cache, pruning, key lookups, exchanges and spills (P7, P44, P45, P47, P72). The
reference side reads each table through a LIMIT, so the gateway evaluates everything on an unfiltered scan.
--large loads enough rows for shared deleted rows, and evicts the data files from the page cache to cause row copies.
Needs root, like network_cluster.py.
"""

import argparse
import itertools
import multiprocessing
import os
import random
import re
import shutil
import signal
import sys
import time
from collections import Counter
from contextlib import suppress
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "log"))
from network_cluster import NetworkCluster, create_network_cluster, enter_network_namespace
from cluster import encode_heartbeat, encode_transaction, get_micros, run_main, shorten_text, wait_until
from fault_cluster import log_event, poll_until, start_thread
from pgwire import Connection, SqlError, format_timestamp

SCHEMA = ["""CREATE TABLE fact (id bigint PRIMARY KEY, grp integer, hub smallint, big bigint, price numeric(9,2), free numeric,
             ratio real, status text, note text, flag boolean, at timestamptz, day date, token uuid, span interval, drift integer)""",
          "CREATE TABLE dimension (code text, part integer, grp integer, label text, PRIMARY KEY (code, part))"]
ALTERATIONS = ["ADD COLUMN extra integer DEFAULT 7", "ALTER COLUMN hub TYPE integer", "ALTER COLUMN price TYPE numeric(12,4)",
               "ALTER COLUMN ratio TYPE double precision", "SET SHARD KEY (grp)", "ALTER COLUMN drift TYPE numeric(14,2)",
               "ALTER COLUMN extra TYPE numeric(15,3)", "ALTER COLUMN price TYPE numeric(24,4)", "SET SHARD KEY (id)", "SET SHARD KEY (free)",
               "ALTER COLUMN grp TYPE bigint", "DROP COLUMN extra", "ADD COLUMN extra integer DEFAULT 9", "ALTER COLUMN hub TYPE numeric(12,1)"]
KEYS = ["hub", "status", "flag", "day", "_source", "grp", "grp % 7", "price", "drift / 1000", "date_trunc('minute', at)", "upper(status)",
        "left(note, 1)", "big % 3", "extra", "id % 20000", "token", "note", "id", "free", "span"]
AGGREGATES = ["count(*)", "count(note)", "sum(big)", "sum(price)", "avg(price)", "sum(hub)", "min(at)", "max(at)", "max(id)", "min(id)", "max(big)",
              "min(big)", "max(price)", "max(ratio)", "min(ratio)", "bool_and(flag)", "bool_or(flag)", "max(note)", "min(status)", "sum(free)",
              "trim_scale(max(free))", "var_pop(price)", "stddev(grp)", "var_samp(big)", "count(DISTINCT grp)", "count(DISTINCT hub)", "count(DISTINCT drift)",
              "count(DISTINCT id)", "count(DISTINCT status)", "percentile_disc(0.5) WITHIN GROUP (ORDER BY grp)", "sum(drift)", "min(drift)",
              "percentile_disc(0.9) WITHIN GROUP (ORDER BY at)", "percentile_cont(0.25) WITHIN GROUP (ORDER BY hub)", "sum(extra)", "max(extra)",
              "percentile_disc(0.3) WITHIN GROUP (ORDER BY price)", "percentile_disc(0.99) WITHIN GROUP (ORDER BY big)", "bit_xor(big)",
              "percentile_disc(0.5) WITHIN GROUP (ORDER BY ratio)", "count(*) FILTER (WHERE flag)", "max(drift) FILTER (WHERE status = 'lost')",
              "sum(price * hub)", "sum(price / 3)", "sum(CASE WHEN flag THEN price ELSE 0 END)", "sum(span)", "approx_count_distinct(grp)",
              "count(DISTINCT grp) FILTER (WHERE hub < 3)", "sum(length(note))", "max(day)", "avg(coalesce(price, 1))"]
FILTERS = ["true", "true", "at < now() - interval '20 seconds'", "at > now() - interval '15 seconds'", "at > now() + interval '30 seconds'",
           "at BETWEEN now() - interval '40 seconds' AND now() - interval '5 seconds'", "at <= date_trunc('second', now()) - interval '1 hour'",
           "status = 'lost'", "status <> 'done'", "status IN ('new', 'lost')", "status LIKE '%o%'", "hub < 3", "hub % 2 = 0", "note IS NULL", "flag",
           "price > 500.005", "price BETWEEN 10 AND 20.5", "drift > {drift}", "drift < {drift}", "grp = 5", "extra = 7", "extra > 7", "big < 0",
           "ratio > 0.5", "free > 3", "day > date '2027-01-20'", "id > 40000", "at IS NOT NULL", "_source <> 'shard_0'", "token IS NOT NULL"]
DISTRIBUTED_QUERIES = [
    "SELECT f.hub, count(*), sum(d.part) FROM {fact} f {join} JOIN (SELECT * FROM {dimension} d WHERE part < 2) d ON f.grp = d.grp AND f.id < 30000 GROUP BY 1",
    "SELECT count(*), sum(a.big), sum(b.price), count(a.id), count(b.id) FROM (SELECT * FROM {fact} f WHERE {filter}) a {join} JOIN {fact} b ON a.id = b.{join_key}",
    "SELECT count(*), sum(big) FROM {fact} f WHERE {negation} EXISTS (SELECT FROM {fact} g WHERE g.{join_key} = f.id AND {filter})",
    "SELECT count(*), sum(big) FROM {fact} f WHERE grp {negation} IN (SELECT grp FROM {dimension} d WHERE label < '3')",
    "SELECT count(*), sum(n * n), sum(s) FROM (SELECT {key}, count(*) n, sum(price) s FROM {fact} f WHERE {filter} GROUP BY 1) q",
    "SELECT sum(r), sum(r::numeric * big), sum(s) FROM (SELECT big, rank() OVER w r, sum(hub) OVER w s FROM {fact} f WHERE {filter} WINDOW w AS (PARTITION BY {key} ORDER BY at)) q",
    "SELECT count(*), sum(id) FROM (SELECT id, hub FROM {fact} f WHERE flag {set_operation} SELECT id, hub FROM {fact} f WHERE {filter}) q",
    "SELECT {key}, count(*) FROM {fact} f WHERE {filter} GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 10",
    "SELECT {key}, sum(drift) FROM {fact} f WHERE {filter} GROUP BY 1 ORDER BY 2 DESC NULLS LAST, 1 LIMIT 10",
    "SELECT _source, id, big FROM {fact} f WHERE {filter} ORDER BY {order}, id, _source LIMIT 20",
    "SELECT count(*), sum(big) FROM (SELECT DISTINCT ON ({key}) big FROM {fact} f WHERE {filter} ORDER BY {key}, id DESC, _source) q",
    "SELECT * FROM {fact} f WHERE id IN ({ids})", "SELECT * FROM {dimension} d WHERE code IN ({codes}) AND part IN (0, 1, 2)"]
counts: Counter[str] = Counter()


def generate_row(generator: random.Random, row_id: int, is_narrow: bool) -> dict:
    pick, now = generator.random, get_micros()
    row = {"id": row_id, "grp": int(pick() ** 3 * 30000), "hub": int(pick() * 12), "big": generator.getrandbits(63) - (1 << 62),
           "price": f"{pick() * 1000:.2f}", "status": generator.choice(("new", "done", "done", "lost", "moving")), "flag": pick() < 0.7,
           "drift": now // 10000 % 1000000,
           "at": format_timestamp(now + generator.choice((0, 0, -3_600_000_000, 0)) + int((pick() - 0.3) * generator.choice((0, 1e8, 2e9))))}
    if not is_narrow:
        row |= {"free": f"{pick() * 10:.{generator.choice((2,) * 400 + (0, 5))}f}", "ratio": int(pick() * 1024) / 1024,
                "note": f"{generator.getrandbits(14):x}" * generator.choice((1, 3)), "day": f"2027-01-{1 + int(pick() * 28):02}",
                "token": f"{generator.getrandbits(15) * 0x9E3779B97F4A7C15F39CC0605CEDC835 % (1 << 128):032x}", "span": f"{int(pick() * 99)} min"}
    if pick() < 0.2:
        row[generator.choice(list(row)[1:])] = None
    if pick() < 0.0002:
        row |= generator.choice(({"big": -1 << 63}, {"big": (1 << 63) - 1}, {"price": "NaN", "hub": 11}, {"ratio": "NaN"}, {"at": "infinity"}, {"at": "-infinity"}))
    return row


def send_changes(descriptor: int, index: int, options: argparse.Namespace) -> None:
    generator, sequence, parent_id = random.Random(f"{options.seed}-{index}"), itertools.count(1), os.getppid()
    output, first_id = os.fdopen(descriptor, "wb"), index * options.rows * 3 // 4
    row_count = options.rows if index == 0 or not options.large else 20000
    exists = bytearray(b"\1") * row_count

    def send_transaction(changes: list[dict]) -> None:
        timestamp = get_micros()
        output.write(encode_transaction(next(sequence), timestamp, changes) + encode_heartbeat(timestamp))
        output.flush()

    def create_insert(offset: int) -> dict:
        return {"op": "insert", "table": "fact", "row": generate_row(generator, first_id + offset, options.large)}

    for start in range(0, row_count, 2000):
        send_transaction([create_insert(offset) for offset in range(start, min(row_count, start + 2000))])
    while os.getppid() == parent_id:
        changes = []
        for _ in range(generator.randint(0, options.changes) * generator.choice((1,) * 300 + (50,))):
            offset = generator.choice((generator.randrange(len(exists)), generator.randrange(50), len(exists) - 1 - generator.randrange(300)))
            offset, action = offset if not options.large or generator.random() < 0.2 else generator.randrange(len(exists)), generator.random()
            if action < 0.1:
                key = {"code": f"c{generator.randrange(8000)}", "part": generator.randrange(3)}
                changes.append({"op": "insert", "table": "dimension", "row": key | {"grp": generator.randrange(30000), "label": str(action * 100)}})
            elif action < 0.2 or not exists[offset]:
                if exists[offset]:
                    offset = len(exists)
                    exists.append(1)
                exists[offset] = 1
                changes.append(create_insert(offset))
            elif action < 0.35:
                exists[offset] = 0
                changes.append({"op": "delete", "table": "fact", "key": {"id": first_id + offset}})
            else:
                row = generate_row(generator, first_id + offset, options.large)
                changes.append({"op": "update", "table": "fact", "row": {name: value for name, value in row.items() if name == "id" or generator.random() < 0.4}})
        if not options.large and generator.random() < 0.0001:
            exists = bytearray(len(exists))
            changes.append({"op": "truncate", "table": "fact"})
        send_transaction(changes)
        time.sleep(0.01)


class Run:
    def __init__(self, cluster: NetworkCluster, options: argparse.Namespace) -> None:
        self.cluster, self.options, self.node_ids = cluster, options, list(range(1, options.nodes + 1))
        self.deadline = 0.0

    def is_running(self) -> bool:
        return time.monotonic() < self.deadline

    def create_filter(self, generator: random.Random) -> str:
        filters = generator.sample(FILTERS, generator.choice((1, 1, 2))) + ([generator.choice(FILTERS[2:7])] if generator.random() < 0.3 else [])
        return " AND ".join(filters).format(drift=get_micros() // 10000 % 1000000 + generator.randint(-3000, 1000))

    def create_aggregate(self, generator: random.Random) -> str:
        keys = generator.sample(KEYS[:5] if self.options.large or generator.random() < 0.5 else KEYS, generator.choice((0, 1, 1, 2)))
        calls = generator.sample(AGGREGATES, generator.choice((1, 1, 2, 3)))
        return (f"SELECT {', '.join(keys + calls)} FROM {{fact}} f WHERE {self.create_filter(generator)}"
                + (f" GROUP BY {', '.join(keys)}" if keys else ""))

    def create_distributed_query(self, generator: random.Random, templates: list[str]) -> str:
        choose = generator.choice
        return choose(templates).format(
            fact="{fact}", dimension="{dimension}", filter=self.create_filter(generator), key=choose(KEYS), join=choose(("", "LEFT", "RIGHT", "FULL")),
            join_key=choose(("id", "id", "grp")), negation=choose(("", "NOT")), set_operation=choose(("EXCEPT", "INTERSECT ALL", "UNION", "EXCEPT ALL")),
            order=choose(("at", "price", "note", "drift", "ratio", "extra", "big")) + choose(("", " DESC", " DESC NULLS LAST")),
            ids=",".join(str(generator.randrange(choose((50, 2 * self.options.rows)))) for _ in range(choose((1, 300)))),
            codes=",".join(f"'c{generator.randrange(8000)}'" for _ in range(100)))

    def compare_query(self, connection: Connection, template: str, kind: str) -> None:
        optimized = template.format(fact="fact", dimension="dimension")
        reference = template.format(**{table: f"(SELECT *, _source FROM {table} LIMIT 1000000000000)" for table in ("fact", "dimension")})
        if self.options.large:
            reference = template.format(fact="(SELECT *, _source FROM fact WHERE random() < 2)", dimension="dimension")
        optimized = template.format(**{table: f"(SELECT *, _source FROM {table})" for table in ("fact", "dimension")}) if "SELECT *" in template else optimized
        rows = connection.execute(f"WITH a AS MATERIALIZED ({optimized}), b AS MATERIALIZED ({reference}) "
                                  "(SELECT 'optimized', * FROM (TABLE a EXCEPT ALL TABLE b) x ORDER BY 2 LIMIT 3) UNION ALL "
                                  "(SELECT 'reference', * FROM (TABLE b EXCEPT ALL TABLE a) x ORDER BY 2 LIMIT 3)").rows
        counts[kind] += 1
        if rows:
            counts["mismatches"] += 1
            if counts[template] < 2:
                print(f"MISMATCH {time.strftime('%T')} {kind} {shorten_text(optimized, 500)} {shorten_text(rows, 700)}", flush=True)
            counts[template] += 1

    def run_client(self, name: str, index: int) -> None:
        generator = random.Random(f"{self.options.seed}{name}{index}")
        while self.is_running():
            try:
                with self.cluster.open_connection(generator.choice(self.node_ids), 200) as connection:
                    connection.execute("SET statement_timeout = '90s'")
                    getattr(self, f"run_{name}")(connection, generator)
            except SqlError as error:
                key = f"{error.sqlstate} {re.sub('[0-9]+', 'N', error.message)[:60]}"
                counts[key] += 1
                if counts[key] == 1:
                    log_event(f"{name}: {error}")
                time.sleep(0.05)
            except OSError:
                time.sleep(0.2)

    def run_dashboards(self, connection: Connection, generator: random.Random) -> None:
        templates = [self.create_aggregate(generator) for _ in range(3)]
        with self.cluster.open_connection(generator.choice(self.node_ids), 200) as older:
            for _ in range(generator.choice((4, 4, 12, 30))):
                uses_older = generator.random() < 0.2
                if uses_older:
                    older.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT count(*) FROM dimension")
                for template in templates * generator.choice((1, 3)):
                    connection.execute(f"SELECT count(*) FROM (SELECT DISTINCT * FROM (({template.format(fact='fact')}) LIMIT 1000000000) q) q")
                    time.sleep(generator.choice((0, 0.02, 0.1)))
                for template in templates if self.is_running() else ():
                    self.compare_query(older if uses_older else connection, template, "older_aggregates" if uses_older else "aggregates")
                older.execute("ROLLBACK")

    def run_analyst(self, connection: Connection, generator: random.Random) -> None:
        connection.execute(f"SET exchange_min_rows = {generator.choice((1, 100, 5000, 200000))}; "
                           f"SET query_memory_limit = '{generator.choice(('0', '0', '24MB'))}'")
        self.compare_query(connection, self.create_distributed_query(generator, DISTRIBUTED_QUERIES), "distributed")

    def run_long_pin(self, connection: Connection, generator: random.Random) -> None:
        digest_query = "SELECT _source, count(*), sum(hashtext(concat_ws(',', id, grp, hub, big, price, ratio, note, at, drift))::bigint) FROM fact f GROUP BY 1 ORDER BY 1"
        connection.execute("BEGIN ISOLATION LEVEL REPEATABLE READ")
        first_rows = connection.execute(digest_query).rows
        for _ in range(generator.choice((3, 10, 100))):
            time.sleep(4)
            if not self.is_running():
                break
            self.compare_query(connection, self.create_distributed_query(generator, DISTRIBUTED_QUERIES[-2:]), "pinned_lookups")
            if (rows := connection.execute(digest_query).rows) != first_rows:
                counts["mismatches"] += 1
                print(f"MISMATCH {time.strftime('%T')} pinned digest {first_rows} {rows}", flush=True)
                break

    def alter_tables(self) -> None:
        for alteration in ALTERATIONS[1:]:
            time.sleep(self.options.duration / len(ALTERATIONS))
            if alteration.startswith("ADD COLUMN"):  # It reuses a name.
                alteration += "".join(f", SET SOURCE shard_{index} MIGRATED AT SEQUENCE 1" for index in range(self.options.sources))
            with suppress(OSError, SqlError):
                self.cluster.execute_sql(random.choice(self.node_ids), f"ALTER TABLE fact {alteration}")
                log_event(alteration)

    def evict_data_files(self) -> None:
        while self.is_running():
            for path in self.cluster.list_objects("flush", "rewrite"):
                with suppress(OSError), path.open("rb") as file:
                    os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
            time.sleep(0.3)

    def inject_fault(self) -> None:
        node_id, action = random.choice(self.node_ids), random.choice(self.options.faults.split(","))
        log_event(f"{time.strftime('%T')} {action} {node_id=}")
        if action == "pause":
            self.cluster.processes[node_id].send_signal(signal.SIGSTOP)
            time.sleep(random.choice((0.1, 0.7, 2.5)))
            self.cluster.processes[node_id].send_signal(signal.SIGCONT)
        elif action in ("reset", "drop"):
            other_id = random.choice([other_id for other_id in self.node_ids if other_id != node_id])
            for _ in range(5 if action == "reset" else 1):
                self.cluster.set_rules(self.cluster.match_node_packets(node_id, other_id), "reject with tcp reset" if action == "reset" else "drop")
                time.sleep(0.03 if action == "reset" else random.choice((0.7, 3, 7)))
                self.cluster.set_rules([])
                time.sleep(0.4)
        else:
            self.cluster.kill_nodes(node_id, signal_number=signal.SIGKILL if action == "kill" else signal.SIGTERM)
            self.cluster.start_nodes(node_id)
            self.cluster.wait_until_ready(node_id)

    def execute(self) -> None:
        cluster, options = self.cluster, self.options
        cluster.memory, cluster.extra_config = options.memory, [f"checkpoint_interval_seconds = {options.checkpoint_interval}", 'log_budget = "512m"']
        cluster.start_nodes(*self.node_ids)
        cluster.wait_until_ready(*self.node_ids)
        cluster.execute_sql(1, *SCHEMA, f"ALTER TABLE fact {ALTERATIONS[0]}", *(f"CREATE SOURCE shard_{index}" for index in range(options.sources)))
        for index in range(options.sources):
            descriptor = cluster.open_ingest(f"shard_{index}").input.fileno()
            process = multiprocessing.get_context("fork").Process(target=send_changes, args=(descriptor, index, options), daemon=True)
            process.start()
            cluster.exit_stack.callback(process.kill)
        wait_until(lambda: cluster.execute_sql(1, "SELECT 1 FROM dimension WHERE _source = 'shard_0' LIMIT 1").rows, "the rows are loaded", 900)
        log_event(f"loaded directory={cluster.directory} base_port={cluster.base_port}")
        self.deadline = time.monotonic() + options.duration
        threads = [start_thread(self.run_client, name, index) for index, name in enumerate(options.clients.split(","))]
        if not options.control:
            start_thread(self.alter_tables)
        if options.large:
            start_thread(self.evict_data_files)
        while self.is_running():
            time.sleep(random.uniform(1, options.fault_interval or 2))
            if options.fault_interval and not options.control:
                self.inject_fault()
        poll_until(lambda: not any(thread.is_alive() for thread in threads), 20)
        log_event(cluster.describe_sources(1))


def main() -> tuple[bool, str]:
    parser = argparse.ArgumentParser(description=__doc__)
    for name, default in dict(seed=1, nodes=3, sources=3, rows=40000, changes=20, duration=90, checkpoint_interval=3, fault_interval=0, memory="1280m",
                              faults="pause,pause,reset,reset,reset,drop,kill,stop",
                              clients="dashboards,dashboards,dashboards,analyst,long_pin", log_directory="").items():
        parser.add_argument("--" + name.replace("_", "-"), type=type(default), default=default)
    parser.add_argument("--large", action="store_true", help="use with --rows 5000000")
    parser.add_argument("--control", action="store_true", help="inject no fault and alter no table")
    options = parser.parse_args()
    with create_network_cluster(options.seed) as cluster:
        try:
            Run(cluster, options).execute()
        finally:
            print({key: count for key, count in counts.items() if not key.startswith("SELECT")}, flush=True)
            for path in cluster.directory.glob("*.log") if options.log_directory else ():
                os.makedirs(options.log_directory, exist_ok=True)
                shutil.copy(path, options.log_directory)
    comparison_count = counts["aggregates"] + counts["distributed"]
    return comparison_count > 0 and not counts["mismatches"], f"seed={options.seed} {comparison_count=} mismatches={counts['mismatches']}"


if __name__ == "__main__":
    enter_network_namespace()
    run_main("differential_queries", main)
