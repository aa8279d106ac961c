#!/usr/bin/env python3
"""Kills and pauses nodes, most often the admission's coordinator, during pulled scans, joins and cursors, and checks every answer.

Arguments: the seed, the duration in seconds, the number of sources (one this small is not striped), and that of scan workers (0 or 1).
"""

import json
import random
import signal
import sys
import time
from collections import Counter
from datetime import datetime
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))
from cluster import encode_json, require, run_main, wait_until
from fault_cluster import SQL_OFFSET, FaultCluster, create_fault_cluster, create_insert, log_event, start_thread
from pgwire import Connection, Result, SqlError
from role_sessions import RoleConnection

SEED, DURATION_SECONDS, SOURCE_COUNT, WORKER_COUNT = map(int, sys.argv[1:] or ["1", "150", "2", "0"])
NODE_IDS, WORKER_ID = (1, 2, 3), 4
ROW_COUNT, HIDDEN_ROW_COUNT, CLIENT_COUNT = 1_400_000 // SOURCE_COUNT, 5000, 16
# A grouping by the plain _source would keep each source on one node.
DIGEST = "SELECT a._source || '', count(*), sum(a.amount), max(a.sequence) FROM "
SAME_ROW = "a._source = b._source AND a.id = b.id"
SAME_BUCKET = "a._source = b._source AND a.id % 100 = b.id"
# The cost depends on the literal, so queries exceed the prediction of their shape and are suspended.
HASH_FILTER = "(a.id % 64 > {n} % 64 * ({n} % 3 / 2) OR md5(a.amount::text) <> '')"
# Each query returns the model's digest. {n} makes a new text.
QUERIES = {
    "scan": DIGEST + "item a WHERE a.amount > -{n} GROUP BY 1",
    "hash": DIGEST + "item a WHERE " + HASH_FILTER + " GROUP BY 1",
    "join": DIGEST + f"item a JOIN item b ON {SAME_ROW} AND a.amount = b.amount WHERE b.amount > -{{n}} GROUP BY 1",
    "full_join": DIGEST + f"item a FULL JOIN (SELECT _source, id FROM item WHERE id % 3 = {{n}} % 3) b ON {SAME_ROW} GROUP BY 1",
    "semi_join": DIGEST + f"item a WHERE EXISTS (SELECT FROM item b WHERE {SAME_ROW} AND b.amount > -{{n}}) GROUP BY 1",
    "anti_join": DIGEST + f"item a WHERE NOT EXISTS (SELECT FROM item b WHERE {SAME_ROW} AND b.amount < -{{n}}) GROUP BY 1",
    "probe": DIGEST + f"item a JOIN bucket b ON {SAME_BUCKET} WHERE {HASH_FILTER} GROUP BY 1",
    "left_probe": DIGEST + f"item a LEFT JOIN bucket b ON {SAME_BUCKET} AND b.id % 2 = 0 WHERE {HASH_FILTER} GROUP BY 1",
    "right_probe": "SELECT b._source || '', count(*) FILTER (WHERE a.id IS NOT NULL OR b.id >= 0), sum(a.amount), max(a.sequence) FROM "
                   f"item a RIGHT JOIN bucket b ON {SAME_BUCKET} AND a.amount > -{{n}} GROUP BY 1",
    "broadcast": DIGEST + "item a JOIN generate_series(-9, 9) g ON a.id % 10 = g WHERE a.amount > -{n} GROUP BY 1",
    "exchange": DIGEST + "item a JOIN item b ON a.amount = b.amount AND a.id = b.id WHERE b.amount > -{n} GROUP BY 1",
    "window": DIGEST + "(SELECT _source, amount, sequence, row_number() OVER (PARTITION BY id % 999 ORDER BY amount) r "
                       f"FROM item a WHERE {HASH_FILTER}) a "
                       "WHERE r > -{n} GROUP BY 1",
    "groups": DIGEST + "(SELECT _source, sum(amount) amount, max(sequence) AS sequence FROM item WHERE amount > -{n} GROUP BY _source, id + 1) a GROUP BY 1",
    "cursor": DIGEST + "item a WHERE amount > -{n} GROUP BY 1, id / 50",
}
counts: Counter[str] = Counter()
violations: list[str] = []


def check_answer(cluster: FaultCluster, result: Result, rows: list, hidden_sums: dict[str, int] | None, label: str) -> None:
    late_sources = next((json.loads(notice.partition("=")[2]) for notice in result.notices if notice.startswith("late_sources=")), {})
    counts["answers_with_late_sources"] += bool(late_sources)
    for name, source in cluster.sources.items():
        late_time = late_sources.get(name)
        timestamp = round(datetime.fromisoformat(late_time).timestamp() * 1e6) if late_time else result.get_snapshot()
        row_count, amount_sum, sequence = source.get_digest(timestamp)
        expected = (row_count - HIDDEN_ROW_COUNT, amount_sum - hidden_sums[name], sequence) if hidden_sums else (row_count, amount_sum, sequence)
        groups = [tuple(map(int, row[1:])) for row in rows if row[0] == name]
        actual = (sum(group[0] for group in groups), sum(group[1] for group in groups), max((group[2] for group in groups), default=0))
        if actual != expected:
            violations.append(f"{label} source={name} {expected=} {actual=}")
            log_event(violations[-1])


def run_query(cluster: FaultCluster, connection: Connection, generator: random.Random, hidden_sums: dict[str, int] | None) -> None:
    name = generator.choice(list(QUERIES))
    sql = QUERIES[name].format(n=generator.choice([1, generator.randrange(2, 10**6)]))
    settings = (f"SET scan_stripe_rows = {generator.choice([1024, 8192, 65536])}; SET aggregate_cache = {generator.choice(['on', 'off', 'off'])}; "
                f"SET max_late_sources = {min(1, SOURCE_COUNT - 1)}; SET max_staleness = '{generator.choice(['off', 'off', 'off', '2s'])}'")
    connection.execute(settings)
    if name == "cursor":
        rows = []
        for result in connection.stream(sql, 2000):
            rows += result.rows
            time.sleep(0.05)
        connection.execute("ROLLBACK")
    else:
        result = connection.execute(sql)
        rows = result.rows
    counts[name] += 1
    check_answer(cluster, result, rows, hidden_sums, f"{name} has_policy={bool(hidden_sums)} {settings}")


def run_client(cluster: FaultCluster, index: int, hidden_sums: dict[str, int], end_time: float) -> None:
    generator = random.Random(1000 * SEED + index)
    while time.monotonic() < end_time:
        try:
            port = cluster.get_port(generator.choice(NODE_IDS), SQL_OFFSET)
            with RoleConnection(port, f"reader_{index}", 100) as connection:
                connection.execute("SET statement_timeout = '60s'")
                run_query(cluster, connection, generator, hidden_sums if index % 2 else None)
        except (OSError, SqlError) as error:
            kind = error.sqlstate if isinstance(error, SqlError) else type(error).__name__
            counts[kind] += 1
            if counts[kind] <= 3 and isinstance(error, SqlError):
                log_event(error)
            if kind in ("57014", "XX000", "TimeoutError"):
                violations.append(str(error))
            time.sleep(0.3)


def start_worker(cluster: FaultCluster) -> None:
    cluster.extra_config = ["scan_worker = true"]
    cluster.start_nodes(WORKER_ID)
    cluster.extra_config = []


def inject_fault(cluster: FaultCluster, generator: random.Random) -> None:
    node_id, fault = generator.choice((1, *NODE_IDS, *[WORKER_ID] * WORKER_COUNT)), generator.choice(["kill", "pause", "pause", "slow", "late_source"])
    log_event(f"{fault=} {node_id=}")
    if fault == "kill":
        cluster.kill_nodes(node_id)
        if node_id == WORKER_ID:
            start_worker(cluster)
        else:
            cluster.start_nodes(node_id)
        cluster.wait_until_ready(node_id)
    elif fault == "late_source":
        source = generator.choice(list(cluster.sources.values()))
        source.stop_stream()
        time.sleep(6)
        source.start_stream(50, 0.03)
    else:
        for _ in range(1 if fault == "pause" else 30):
            cluster.processes[node_id].send_signal(signal.SIGSTOP)
            time.sleep(generator.uniform(0.5, 4) if fault == "pause" else 0.15)
            cluster.processes[node_id].send_signal(signal.SIGCONT)
            time.sleep(0.03)
    time.sleep(generator.uniform(1, 3))


def check_idle_cluster(cluster: FaultCluster) -> None:
    wait_until(lambda: cluster.execute_sql(1, "SELECT sum(queued_query_count) FROM system.resource_groups").rows == [("0",)], "no query is queued")
    time.sleep(3)
    for node_id in NODE_IDS:
        for name in ("hash", "join", "window"):
            cluster.execute_sql(node_id, QUERIES[name].format(n=7777777))
    queued_ms = cluster.execute_sql(1, "SELECT max(queued_ms) FROM system.query_history WHERE query LIKE '%77777' || '77%'").rows[0][0]
    require(float(queued_ms or "nan") < 1000, f"a query on the idle cluster waited for a permit: {queued_ms=}")
    with RoleConnection(cluster.get_port(2, SQL_OFFSET), "reader_1") as connection:
        rows = connection.execute("SELECT DISTINCT role_name, scanned_row_count FROM system.query_tasks").rows
    require(rows == [("reader_1", None)], f"expected only the reader's tasks, without row counts: {rows=}")
    for name in ("hash", "probe"):
        plan = cluster.execute_sql(1, "SET scan_stripe_rows = 1024", "SET aggregate_cache = off", "EXPLAIN ANALYZE " + QUERIES[name].format(n=3))
        counters = [str(row[0]).strip() for row in plan.rows if "ragments" in str(row[0])]
        log_event(counters)
        require(any(counter.startswith("Fragments pulled") for counter in counters), f"query {name} was not pulled: {counters=}")
    # A suspension adds whole ticks of 100 ms.
    suspended = cluster.execute_sql(1, "SELECT count(*) FROM system.query_history WHERE queued_ms > 0 AND queued_ms::numeric % 100 = 0")
    log_event(f"queries that were suspended and not queued: {suspended.rows[0][0]}")
    log_event(cluster.execute_sql(1, "SELECT kind, is_cancelled, count(*) FROM system.query_tasks GROUP BY 1, 2").rows)


def main() -> tuple[bool, str]:
    with create_fault_cluster(SEED) as cluster:
        sources = cluster.start_cluster(len(NODE_IDS), SOURCE_COUNT)
        cluster.execute_sql(1, "CREATE TABLE bucket (id bigint PRIMARY KEY, name text)")
        if WORKER_COUNT:
            start_worker(cluster)
        hidden_sums = {}
        for source in sources:
            buckets = "".join(encode_json(create_insert("bucket", id=index, name=source.name)) + "\n" for index in range(-99, 100))
            transaction = source.generate_transaction(range(-HIDDEN_ROW_COUNT, 0))
            source.ingest.send(transaction.replace(b'{"op":"commit"}', buckets.encode() + b'{"op":"commit"}'))
            hidden_sums[source.name] = source.amount_sum
            source.insert_rows(ROW_COUNT)
        for source in sources:
            source.start_stream(50, 0.03)
        cluster.execute_sql(1, "CREATE ROLE readers", "GRANT SELECT ON item, bucket TO readers", "ALTER TABLE item ENABLE ROW LEVEL SECURITY",
                            "CREATE POLICY visible ON item TO readers USING (id >= 0)",
                            "CREATE ROLE auditors IN ROLE readers", "CREATE POLICY all_rows ON item TO auditors USING (true)",
                            *(f"CREATE USER reader_{index} IN ROLE {'readers' if index % 2 else 'auditors'}" for index in range(CLIENT_COUNT)))
        time.sleep(3)
        generator, end_time = random.Random(SEED), time.monotonic() + DURATION_SECONDS
        clients = [start_thread(run_client, cluster, index, hidden_sums, end_time) for index in range(CLIENT_COUNT)]
        while time.monotonic() < end_time:
            inject_fault(cluster, generator)
        for client in clients:
            client.join()
        log_event(dict(counts))
        for node_id in NODE_IDS:
            for line in [line for line in (cluster.directory / f"node-{node_id}.log").read_text().splitlines() if "ERROR" in line][:5]:
                log_event(line)
        for row in cluster.execute_sql(1, "SELECT role_name, sqlstate, duration_ms::int, queued_ms::int, cpu_ms::int, substr(query, 65, 70) "
                                          "FROM system.query_history ORDER BY duration_ms DESC LIMIT 12").rows:
            log_event(row)
        check_idle_cluster(cluster)
        return not violations and all(counts[name] for name in QUERIES), f"{dict(counts)} {violations[:2]}"


run_main("scan_fault_history", main)
