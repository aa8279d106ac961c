#!/usr/bin/env python3
"""Records change logs and answers under faults, and then replays the logs in a sequential model to check every answer.

The logs have anomalies, loads, incomplete updates, frequent truncations, raised timestamps, composite keys and over 32 tables.
Readers hold transactions and cursors on any node, also behind a partition (P1 to P7, P9, P13, P14, P18 to P23, P33 to P39, P43, P44,
P49, P51, P70, P72, P74, P80).
"""

import argparse
import random
import shutil
import signal
import sys
import time
from collections import Counter, defaultdict
from collections.abc import Callable
from dataclasses import dataclass
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))
from cluster import Record, encode_heartbeat, encode_transaction, get_micros, run_main, shorten_text
from fault_cluster import FaultCluster, S3RequestHandler, create_fault_cluster, log_event, poll_until, start_thread
from pgwire import Connection, Result, SqlError, format_value, parse_timestamp

parser = argparse.ArgumentParser(description=__doc__)
for option, default in dict(seed=1, nodes=3, sources=2, tables=40, duration=150, changes=30, padding=20, max_key_count=20_000,
                            checkpoint_interval=2, delay_seconds=0, faults="", log_directory="").items():
    parser.add_argument("--" + option.replace("_", "-"), type=type(default), default=default)
parser.add_argument("--s3", action="store_true")
parser.add_argument("--control", action="store_true", help="inject no fault")
OPTIONS = parser.parse_args()
DEFAULTS = {"amount": 7, "category": None, "note": "none"}
counts: Counter[str] = Counter()
violations: Counter[str] = Counter()


def check_promise(promise: str, condition: object, detail: object = "") -> bool:
    counts[promise] += 1
    if not condition:
        violations[promise] += 1
        if violations[promise] <= 5:
            log_event(f"VIOLATION {promise}: {detail}")
    return bool(condition)


def create_key(table_index: int, number: int) -> tuple:
    """The keys of bigint tables cover each packed layout and the hashed one."""
    first = f"k{number // 3}" if table_index % 2 else (1, -1, 1 << 20, 1 << 44)[number % 4] * (number // 3)
    return first, (0, 70_000, 1 << 40)[number % 3]


def get_key_count(table_index: int) -> int:
    return OPTIONS.max_key_count if table_index < 2 else (12, 90, 900)[table_index % 3]


def choose_table_index() -> int:
    return random.randrange(random.choice((2, min(6, OPTIONS.tables), OPTIONS.tables)))


class Model:
    """The state of one source, by the rules of docs/ingest.md."""

    def __init__(self) -> None:
        self.tables: dict[str, dict[tuple, Record]] = defaultdict(dict)
        self.loading_tables: set[str] = set()
        self.incomplete_tables: set[str] = set()
        self.anomaly_count = 0

    def apply_change(self, change: Record) -> None:
        operation, table = change["op"], change["table"]
        rows, row = self.tables[table], change.get("row", {})
        if operation in ("truncate", "load_begin"):
            rows.clear()
            self.incomplete_tables.discard(table)
            if operation == "load_begin":
                self.loading_tables.add(table)
            return
        if operation == "load_end":
            self.loading_tables.discard(table)
            return
        key = change.get("key", row)
        previous = rows.pop((key["a"], key["b"]), None)
        is_anomaly = (previous is None) != (operation == "insert")
        if operation != "delete":
            row = {**(DEFAULTS if operation == "insert" else previous or key), **row}
            if len(row) < 2 + len(DEFAULTS):
                self.incomplete_tables.add(table)
            else:
                is_anomaly |= (row["a"], row["b"]) in rows
                rows[row["a"], row["b"]] = row
        self.anomaly_count += is_anomaly


class Source:
    def __init__(self, cluster: FaultCluster, name: str) -> None:
        self.cluster, self.name, self.model = cluster, name, Model()
        self.transactions: list[tuple[int, list[Record]]] = []
        self.chunks: list[bytes] = []
        self.delay_micros = 1_000_000 * OPTIONS.delay_seconds if name == "s0" else 0
        self.watermark = self.commit_timestamp = self.read_clock()
        self.ingest = cluster.open_ingest(name)
        self.needs_restart = False
        self.silence_seconds = 0.0

    def read_clock(self) -> int:
        return get_micros() - self.delay_micros

    def generate_change(self, rare_probability: float) -> Record:
        index = choose_table_index()
        table = f"t{index}"
        if table in self.model.loading_tables and random.random() < 0.05:
            return {"op": "load_end", "table": table}
        if random.random() < (0.05 if table in self.model.incomplete_tables else rare_probability / (500 if index < 2 else 1)):
            return {"op": random.choice(("truncate", "truncate", "truncate", "load_begin")), "table": table}
        key, other_key = (create_key(index, random.randrange(random.choice((9, *[get_key_count(index)] * 3)))) for _ in range(2))
        exists, key_record = key in self.model.tables[table], dict(zip("ab", key))
        operation = random.choice(("update", "update", "update", "delete")) if exists != (random.random() < 0.05) else "insert"
        if operation == "delete":
            return {"op": operation, "table": table, "key": key_record}
        row = {"amount": random.randrange(-10 ** 9, 10 ** 9), "category": random.choice((None, 1, 2, 3)),
               "note": random.choice((None, "", "é", random.randbytes(OPTIONS.padding // 2).hex()))}
        if exists or operation == "insert" or (index >= 2 and random.random() < 0.02):
            row = {name: value for name, value in row.items() if random.random() < 0.6}
        if operation == "insert" or not exists or random.random() < 0.4:
            return {"op": operation, "table": table, "row": {**key_record, **row}}
        if random.random() < 0.2:
            row.update(random.sample(list(zip("ab", other_key)), random.choice((1, 2))))
        return {"op": operation, "table": table, "key": key_record, "row": row}

    def send_transaction(self) -> None:
        silence_seconds, self.silence_seconds = self.silence_seconds, 0
        time.sleep(0.01 + silence_seconds)
        has_exited = self.ingest.process.poll() is not None
        if has_exited:
            check_promise("P13", not self.ingest.watermark and "gap" not in self.ingest.get_stderr(), self.ingest.get_stderr())
        if has_exited or self.needs_restart:
            self.needs_restart, saved_sequence = False, self.ingest.saved_sequence
            self.ingest.kill()
            self.ingest = self.cluster.open_ingest(self.name)
            self.ingest.saved_sequence = saved_sequence
            self.ingest.send(b"".join(self.chunks[max(0, saved_sequence - random.choice((1, 1, 200))):]))
        if len(self.chunks) > self.ingest.saved_sequence + 500:
            return
        is_large, changes = random.random() < 0.002, []
        for _ in range(12_000 if is_large else random.randrange(OPTIONS.changes)):
            changes.append(self.generate_change(0.001 if is_large else 0.008))
            self.model.apply_change(changes[-1])
        timestamp = random.choice((*[self.read_clock()] * 6, self.commit_timestamp, self.watermark - 5000))
        self.commit_timestamp = max(timestamp, self.commit_timestamp, self.watermark + 1)
        self.transactions.append((self.commit_timestamp, changes))
        chunk = encode_transaction(len(self.transactions), timestamp, changes)
        if random.random() < 0.6:
            self.watermark = max(self.commit_timestamp, random.choice((0, self.read_clock())))
            chunk += encode_heartbeat(self.watermark)
        self.chunks.append(chunk)
        self.ingest.send(chunk)


@dataclass
class Query:
    table: str
    sql: str
    evaluate: Callable[[dict[tuple, Record]], list[tuple]]


@dataclass
class Answer:
    promise: str
    query: Query
    snapshot: int
    digests: dict[str | None, tuple[int, int]]
    source_names: list[str]
    context: str


def compute_digest(rows: list[tuple]) -> tuple[int, int]:
    return len(rows), sum(map(hash, rows))


def aggregate_rows(rows: dict[tuple, Record]) -> list[tuple]:
    groups = defaultdict(list)
    for row in rows.values():
        groups[row["category"]].append(row["amount"])
    return [(category, len(amounts), sum(amounts), min(amounts)) for category, amounts in groups.items()]


def create_query(kind: str = "", index: int | None = None) -> Query:
    index = choose_table_index() if index is None else index
    kind, table = kind or random.choice(("scan" if index >= 2 else "key", "key", "filter", "aggregate")), f"t{index}"
    if kind == "aggregate":
        return Query(table, f"SELECT _source, category, count(*), sum(amount), min(amount) FROM {table} GROUP BY 1, 2", aggregate_rows)
    key = create_key(index, random.randrange(random.choice((9, get_key_count(index)))))
    condition, select_rows = {
        "scan": ("true", lambda rows: rows.values()),
        "key": (f"a = '{key[0]}' AND b = {key[1]}", lambda rows: [rows[key]] if key in rows else []),
        "filter": ("amount > 950000000", lambda rows: [row for row in rows.values() if row["amount"] > 950_000_000])}[kind]
    return Query(table, f"SELECT _source, * FROM {table} WHERE {condition}",
                 lambda rows: [tuple(row[name] for name in ("a", "b", *DEFAULTS)) for row in select_rows(rows)])


class FaultyS3Handler(S3RequestHandler):
    """Adds the faults "stalled", whose requests take effect late, and "lost-responses"."""

    def forward_faulty_request(self) -> None:
        while self.server.fault == "stalled":
            time.sleep(0.05)
        if self.server.fault == "lost-responses" and random.random() < 0.5:
            self.wfile, self.close_connection = open("/dev/null", "wb"), True
        self.forward_request()

    do_GET = do_HEAD = do_PUT = do_POST = do_DELETE = forward_faulty_request


class Run:
    def __init__(self, cluster: FaultCluster) -> None:
        self.cluster, self.node_ids = cluster, list(range(1, OPTIONS.nodes + 1))
        self.source_names = [f"s{index}" for index in range(OPTIONS.sources)]
        self.sources: list[Source] = []
        self.answers: list[Answer] = []
        self.is_running, self.fault_name, self.random = True, "none", random.Random(OPTIONS.seed)

    def record_answer(self, promise: str, query: Query, result: Result, snapshot: int = 0, names: list[str] | None = None) -> int:
        rows, snapshot = defaultdict(list), snapshot or result.get_snapshot()
        for row in result.rows:
            rows[row[0]].append(row[1:])
        self.answers.append(Answer(promise, query, snapshot, {name: compute_digest(rows[name]) for name in rows},
                                   names or self.source_names, f"{time.strftime('%T')} fault={self.fault_name}"))
        return snapshot

    def record_error(self, context: str, error: SqlError) -> None:
        kind = f"{context}:{error.sqlstate}"
        counts[kind] += 1
        if counts[kind] == 1:
            log_event(f"{kind} fault={self.fault_name}: {error}")
        check_promise("P9", not error.sqlstate.startswith(("XX", "42", "22")), error)

    def repeat_reader(self, reader: Callable[[Connection], None]) -> None:
        while self.is_running:
            try:
                with self.cluster.open_connection(random.choice(self.node_ids), 120) as connection:
                    reader(connection)
            except SqlError as error:
                self.record_error(reader.__name__, error)
            except OSError:
                pass
            except AssertionError as error:
                check_promise("P5", False, error)
            time.sleep(0.1)

    def read_newest(self, connection: Connection) -> None:
        previous_snapshot, names = 0, random.choice((self.source_names, [random.choice(self.source_names)]))
        connection.execute(f"SET statement_timeout = '3s'; SET snapshot_sources = '{','.join(names)}'")
        for _ in range(60 * self.is_running):
            time.sleep(0.03)
            query, limit, minimum = create_query(), random.choice((0, 0, 100)), random.choice((0, 0, 0, get_micros()))
            if not self.is_running:
                return
            connection.execute(f"SET max_staleness = '{limit or 'off'}'; SET min_snapshot_timestamp = '{minimum or ''}'")
            send_time = get_micros()
            try:
                snapshot = self.record_answer("P3", query, connection.execute(query.sql), names=names)
            except SqlError as error:
                self.record_error("read_newest", error)
                check_promise("P51", limit or error.sqlstate != "72000", error)
                continue
            check_promise("P6", not limit or send_time - snapshot <= 1000 * limit, send_time - snapshot)
            check_promise("P33", parse_timestamp(connection.parameters["snapshot_timestamp"]) == snapshot)
            check_promise("P34", snapshot >= previous_snapshot, (snapshot, previous_snapshot))
            check_promise("P35", snapshot >= minimum, (snapshot, minimum))
            previous_snapshot = snapshot

    def read_repeatably(self, connection: Connection) -> None:
        names = random.choice((self.source_names, [random.choice(self.source_names)]))
        setting, query = f"SET snapshot_sources = '{','.join(names)}'", create_query()
        connection.execute(setting)
        connection.execute("BEGIN ISOLATION LEVEL REPEATABLE READ")
        snapshot = self.record_answer("P3", query, connection.execute(query.sql), names=names)
        origin = f"port={connection.socket.getpeername()[1]} start={time.strftime('%T')} first_fault={self.fault_name}"
        connection.execute("SAVEPOINT retry")
        for _ in range(random.choice((3, 20, 60))):
            time.sleep(random.random() * self.is_running)
            query = create_query()
            try:
                result = connection.execute(query.sql)
                check_promise("P36", self.record_answer("P36", query, result, names=names) == snapshot)
                if random.random() < 0.2:
                    start_thread(self.read_shared_snapshot, setting, query, snapshot, names)
            except SqlError as error:
                self.record_error("transaction", error)
                if not check_promise("P36", error.sqlstate != "40001", f"{origin} fault={self.fault_name} {error}"):
                    return
                connection.execute("ROLLBACK TO retry")

    def read_shared_snapshot(self, setting: str, query: Query, snapshot: int, names: list[str]) -> None:
        try:
            result = self.cluster.execute_sql(random.choice(self.node_ids), setting, f"SET as_of_timestamp = '{snapshot}'", query.sql)
            self.record_answer("P38", query, result, snapshot, names)
        except SqlError as error:
            self.record_error("as_of", error)
        except OSError:
            pass

    def read_cursor(self, connection: Connection) -> None:
        query = create_query("scan", random.randrange(2))
        connection.execute("SET statement_timeout = '100s'")
        result = connection.execute(f"DECLARE held CURSOR WITH HOLD FOR {query.sql}")
        snapshot = parse_timestamp(connection.execute("SHOW snapshot_timestamp").rows[0][0] or "")
        for size in (1, 500, 3000, 3000, "ALL"):
            time.sleep(random.uniform(0, 4) * self.is_running)
            result.rows += connection.execute(f"FETCH {size} held").rows
        self.record_answer("P37", query, result, snapshot)

    def send_log(self, source: Source) -> None:
        while self.is_running:
            source.send_transaction()

    def inject_fault(self, name: str) -> None:
        cluster, node_id, seconds = self.cluster, self.random.choice(self.node_ids), self.random.choice((0.6, 2, 6, 14))
        log_event(f"{time.strftime('%T')} fault={name} {node_id=} {seconds=}")
        if name in ("kill", "stop", "wipe", "kill_all"):
            node_ids = self.node_ids if name == "kill_all" else [node_id]
            cluster.kill_nodes(*node_ids, signal_number=signal.SIGTERM if name == "stop" else signal.SIGKILL)
            cluster.wipe_nodes(*node_ids if name == "wipe" else ())
            time.sleep(seconds / 2)
            cluster.start_nodes(*node_ids)
        elif name == "pause":
            cluster.processes[node_id].send_signal(signal.SIGSTOP)
            time.sleep(seconds)
            cluster.processes[node_id].send_signal(signal.SIGCONT)
        elif name in ("isolate", "links"):
            cluster.blocked_links.update(link for link in cluster.peer_proxies
                                         if (node_id in link if name == "isolate" else self.random.random() < 0.3))
            time.sleep(seconds)
        elif name == "sender":
            self.random.choice(self.sources).needs_restart = True
        elif name == "silence":
            self.random.choice(self.sources).silence_seconds = 2 * seconds
            time.sleep(seconds)
        else:
            for proxy in cluster.s3_proxies.values() if name != "none" else ():
                proxy.fault = name if self.random.random() < 0.7 else None
            time.sleep(seconds)

    def wait_for_recovery(self) -> bool:
        self.cluster.blocked_links.clear()
        for proxy in self.cluster.s3_proxies.values():
            proxy.fault = None
        for node_id, process in self.cluster.processes.items():
            if not check_promise("P74", process.poll() is None, f"{node_id=} exited with status={process.poll()}"):
                self.cluster.start_nodes(node_id)
        timestamp = get_micros()
        has_recovered = poll_until(lambda: self.cluster.is_ready(*self.node_ids) and all(
            self.cluster.query_at(node_id, timestamp, "SELECT snapshot_timestamp()") for node_id in self.node_ids), 100)
        return check_promise("P70", has_recovered, has_recovered or self.cluster.describe_sources(1))

    def check_record(self) -> None:
        for source in self.sources:
            model, index = Model(), 0
            for answer in sorted(self.answers, key=lambda answer: answer.snapshot):
                if source.name not in answer.source_names:
                    check_promise("P43", source.name not in answer.digests)
                    continue
                while index < len(source.transactions) and source.transactions[index][0] <= answer.snapshot:
                    for change in source.transactions[index][1]:
                        model.apply_change(change)
                    index += 1
                table, actual = answer.query.table, answer.digests.get(source.name, (0, 0))
                detail = f"{source.name} sequence={index} snapshot={answer.snapshot} {answer.context} {answer.query.sql}"
                expected = compute_digest([tuple(map(format_value, row)) for row in answer.query.evaluate(model.tables[table])])
                check_promise("P39", table not in model.loading_tables, detail)
                check_promise("P23", table not in model.incomplete_tables, detail)
                check_promise(answer.promise, actual == expected, f"{detail} {expected=} {actual=}")

    def record_final_state(self) -> None:
        cluster, timestamp = self.cluster, get_micros()
        for source in self.sources:
            source.ingest.send(encode_heartbeat(timestamp))
            check_promise("P101", source.ingest.finish() == 0, source.ingest.get_stderr())
        check_promise("P80", poll_until(lambda: not cluster.execute_sql(1, "SELECT * FROM system.pins").rows, 45))
        cluster.kill_nodes(*self.node_ids)
        cluster.start_nodes(*self.node_ids)
        cluster.wait_until_ready(*self.node_ids)
        for source in self.sources:
            for index in range(OPTIONS.tables):
                query = create_query("scan", index)
                if query.table not in source.model.loading_tables | source.model.incomplete_tables:
                    result = cluster.query_at(random.choice(self.node_ids), timestamp, f"SET snapshot_sources = {source.name}; {query.sql}")
                    self.record_answer("P1", query, result, names=[source.name])
            anomaly_count = int(cluster.get_source_column(1, source.name, "anomaly_count"))
            check_promise("P22", anomaly_count == source.model.anomaly_count, (anomaly_count, source.model.anomaly_count))
            counts["changes"] += sum(len(changes) for _, changes in source.transactions)

    def record_history(self) -> None:
        cluster = self.cluster
        cluster.memory, cluster.cache_size = "1g", "64m"
        cluster.extra_config = [f"checkpoint_interval_seconds = {OPTIONS.checkpoint_interval}", 'log_budget = "512m"']
        cluster.enable_peer_proxies(OPTIONS.nodes)
        lasting_faults = ["isolate", "links", "silence"]
        if OPTIONS.s3:
            cluster.enable_s3(16)  # Replacement nodes need proxies too.
            lasting_faults += ["stalled", "unavailable", "lost-responses"]
            for proxy in cluster.s3_proxies.values():
                proxy.RequestHandlerClass = FaultyS3Handler
        cluster.start_nodes(*self.node_ids)
        cluster.wait_until_ready(*self.node_ids)
        cluster.execute_sql(1, ";".join(
            f"CREATE TABLE t{index} (a {'text' if index % 2 else 'bigint'}, b bigint, amount bigint DEFAULT 7, category integer, "
            "note text DEFAULT 'none', PRIMARY KEY (a, b))" for index in range(OPTIONS.tables)),
            *(f"CREATE SOURCE {name}" for name in self.source_names))
        self.sources = [Source(cluster, name) for name in self.source_names]
        senders = [start_thread(self.send_log, source) for source in self.sources]
        for reader in [self.read_newest] * 2 + [self.read_repeatably] * 6 + [self.read_cursor] * 2:
            start_thread(self.repeat_reader, reader)
        names = ["none"] if OPTIONS.control else OPTIONS.faults.split(",") if OPTIONS.faults else [
            "kill", "stop", "wipe", "kill_all", "pause", "sender", *lasting_faults]
        deadline = time.monotonic() + OPTIONS.duration
        while (has_recovered := self.wait_for_recovery()) and time.monotonic() < deadline:
            time.sleep(self.random.choice((0, 3)))
            self.fault_name = self.random.choice(names)
            self.inject_fault(self.fault_name)
            if self.fault_name in lasting_faults and self.random.random() < 0.6:
                # A node does not start without the object store.
                self.inject_fault(self.random.choice(("pause", "sender", "kill" if self.fault_name in lasting_faults[:3] else "isolate")))
        self.is_running = False
        if has_recovered:
            for sender in senders:
                sender.join(60)
            self.record_final_state()


def main() -> tuple[bool, str]:
    random.seed(OPTIONS.seed)
    with create_fault_cluster(OPTIONS.seed) as cluster:
        run = Run(cluster)
        try:
            run.record_history()
        finally:
            run.is_running = False
            for path in cluster.directory.glob("node-*.log") if OPTIONS.log_directory else ():
                Path(OPTIONS.log_directory).mkdir(exist_ok=True)
                shutil.copy(path, OPTIONS.log_directory)
    run.check_record()
    print(dict(counts))
    return not violations and bool(run.answers), shorten_text(f"seed={OPTIONS.seed} answers={len(run.answers)} {violations=}")


if __name__ == "__main__":
    run_main("recorded_history", main)
