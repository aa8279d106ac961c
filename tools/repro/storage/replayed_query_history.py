#!/usr/bin/env python3
"""Records varied queries under overlapping faults, then replays the senders' logs into PostgreSQL and repeats each query at its snapshot.

The clients use cached aggregates, indexes, stripes, exchanges, cursors, REPEATABLE READ, as_of_timestamp, subscriptions, named
snapshots and saved results. Senders stall inside transactions, and replace them with others. After the fault lose_disks they send
other transactions than the lost ones, while a scan worker keeps its caches. --control injects no fault.
Each run also falsifies its record in several ways, and fails unless the checker reports each.
"""

import argparse
import itertools
import pickle
import random
import shutil
import signal
import sys
import threading
import time
import uuid
from collections import Counter
from collections.abc import Callable
from contextlib import suppress
from dataclasses import dataclass, replace
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))

from cluster import Record, encode_heartbeat, encode_json, encode_transaction, get_micros, require, run_main, shorten_text, wait_until
from fault_cluster import FaultCluster, S3RequestHandler, create_fault_cluster, log_event, poll_until, start_thread
from pgwire import Connection, Result, Row, SqlError, format_timestamp, parse_timestamp, quote_literal
from postgres_source import Server

FAULTS = ("kill_node", "pause_node", "cut_off_node", "cut_one_link", "empty_disk", "old_disk", "kill_two_nodes", "kill_all_nodes",
          "stop_node", "fail_store", "delay_store", "kill_worker", "pause_worker", "restart_sender", "stall_transaction", "silence_source",
          "reload_table", "vacuum_tables", "lose_disks")
parser = argparse.ArgumentParser(description=__doc__)
parser.add_argument("--seed", type=int, default=1)
parser.add_argument("--seconds", type=int, default=180)
parser.add_argument("--rows", type=int, default=15_000, help="initial rows of table item per source")
parser.add_argument("--changes", type=int, default=30, help="the mean change count of a transaction")
parser.add_argument("--max-compared", type=int, default=4000, help="the size of the sample of answers that PostgreSQL repeats")
parser.add_argument("--checkpoint-seconds", type=int, default=3)
parser.add_argument("--cache-size", default="1g")
parser.add_argument("--faults", nargs="*", choices=FAULTS, default=FAULTS)
parser.add_argument("--record", type=Path, help="saves the record to this file, or only checks it if it exists")
parser.add_argument("--control", action="store_true")
OPTIONS = parser.parse_args()

SOURCE_NAMES = ("first", "second")
REPLICA_IDS, WORKER_ID = (1, 2, 3), 4
EXTRA_COLUMN_COUNT = 40
STALENESS_LIMIT_MICROS = 400_000
TABLE_COLUMNS = {
    "item": "id bigint, hub integer, state text, amount bigint, price numeric(12,2), code text, token uuid, seen timestamptz, day date, flag boolean, note text",
    "line": "item_id bigint, label text, quantity integer, cost numeric(30,4)"}
TABLE_KEYS = {"item": ("id",), "line": ("item_id", "label")}
INDEXES = ("item (code)", "item (hub, state)", "item (price)", "item (token)", "item (seen)", "line (quantity)")
STATES = ("new", "held", "moving", "done", "lost", "é", "", None)
DOCUMENTED_SQLSTATES = {"55000", "72000", "57014", "40001", "58030", "08007", "57P01", "57P03", "53200", "08006"}


@dataclass(frozen=True)
class Transaction:
    timestamp: int
    log: bytes
    truncated_tables: frozenset[str]
    rows: dict[tuple[str, tuple], Record | None]
    has_partial_load: bool


@dataclass(frozen=True)
class Answer:
    kind: str
    node_id: int
    sql: str
    sources: tuple[str, ...]
    snapshot: int
    rows: list[Row]
    epoch: int
    settings: str = ""
    min_snapshot: int = 0
    exact_snapshot: int = 0


def generate_value(generator: random.Random, column: str) -> object:
    if column not in ("seen", "code") and generator.random() < 0.04:
        return None
    match column:
        case "hub": return int(generator.paretovariate(0.6)) % 300
        case "state": return generator.choice(STATES)
        case "amount": return generator.choice((generator.randrange(100), generator.randrange(-2 ** 40, 2 ** 40), generator.randrange(-2 ** 63, 2 ** 63)))
        case "price": return f"{generator.randrange(-5000, 50_000) / 100:.2f}"
        case "code": return f"LM{generator.randrange(5000):05d}"
        case "token": return str(uuid.UUID(int=generator.randrange(3000) << 70))
        case "seen": return format_timestamp(get_micros() - generator.randrange(-20_000_000, 60_000_000))
        case "day": return f"2027-{generator.randint(1, 12):02d}-{generator.randint(1, 28):02d}"
        case "flag": return generator.random() < 0.9
        case "note": return "nö" * generator.choice((0, 1, 5, 30)) + str(generator.randrange(10 ** generator.randrange(1, 9)))
        case "cost": return f"{generator.randrange(10 ** generator.choice((3, 12, 24)))}.{generator.randrange(10_000):04d}"
    return generator.randrange(2000)


class Sender:
    """Generates one source's log, and keeps the net effect of each transaction."""

    def __init__(self, run: "Run", name: str) -> None:
        self.run, self.name, self.generator = run, name, random.Random(f"{OPTIONS.seed}{name}")
        self.transactions: list[Transaction] = []
        self.rows: dict[tuple[str, tuple], Record] = {}
        self.lock, self.clock = threading.Lock(), 0
        self.ingest = run.cluster.open_ingest(name)

    def advance_clock(self) -> int:
        self.clock = max(self.clock + 1, get_micros())
        return self.clock

    def generate_key(self, table: str) -> tuple:
        row_id = self.generator.randrange(self.generator.choice((20, OPTIONS.rows // 10, OPTIONS.rows * 5 // 4)))
        return (row_id,) if table == "item" else (row_id // 3, self.generator.choice(("a", "b", "long label " * 5)))

    def generate_transaction(self, change_count: int, leading_operation: str = "", has_partial_load: bool = False) -> Transaction:
        generator, changes, written, truncated = self.generator, [], {}, frozenset()
        if leading_operation:
            changes.append({"op": leading_operation, "table": "line"})
            truncated = frozenset() if leading_operation == "load_end" else frozenset({"line"})
        for index in range(change_count):
            table = "line" if leading_operation or generator.random() < 0.25 else "item"
            key = self.generate_key(table) if self.transactions or table == "line" else (index,)
            old_row = written.get((table, key), None if table in truncated else self.rows.get((table, key)))
            columns = [definition.split()[0] for definition in TABLE_COLUMNS[table].split(", ")][len(key):]
            extra_columns = [self.run.extra_column] if table == "item" and self.run.extra_column else []
            named_key, choice = dict(zip(TABLE_KEYS[table], key)), generator.random()
            if old_row is None or choice < 0.03:
                row = named_key | {column: generate_value(generator, column) for column in columns + extra_columns if generator.random() < 0.97}
                changes.append({"op": "insert", "table": table, "row": row})
                written[table, key] = row
            elif choice < 0.2:
                changes.append({"op": "delete", "table": table, "key": named_key})
                written[table, key] = None
            else:
                row = {column: generate_value(generator, column) for column in generator.sample(columns + extra_columns, generator.randint(1, 2))}
                new_key = self.generate_key(table)
                if choice < 0.3 and written.get((table, new_key), None if table in truncated else self.rows.get((table, new_key))) is None:
                    row |= dict(zip(TABLE_KEYS[table], new_key))
                    written[table, key], key = None, new_key
                changes.append({"op": "update", "table": table, "key": named_key, "row": row})
                written[table, key] = old_row | row
        timestamp = self.advance_clock()
        return Transaction(timestamp, encode_transaction(len(self.transactions) + 1, timestamp, changes), truncated, written, has_partial_load)

    def apply_transaction(self, transaction: Transaction) -> None:
        self.transactions.append(transaction)
        if transaction.truncated_tables:
            self.rows = {key: row for key, row in self.rows.items() if key[0] not in transaction.truncated_tables}
        for key, row in transaction.rows.items():
            if row is None:
                self.rows.pop(key, None)
            else:
                self.rows[key] = row

    def send_transaction(self, transaction: Transaction) -> None:
        self.apply_transaction(transaction)
        self.ingest.send(transaction.log + encode_heartbeat(self.clock))

    def stream_changes(self) -> None:
        while self.run.is_running:
            with self.lock:
                if self.ingest.process.poll() is not None:
                    self.run.violations.append(f"SENDER_EXIT source={self.name}: {self.ingest.get_stderr()[-400:]}")
                    self.restart_ingest()
                change_count = self.generator.randrange(2 * OPTIONS.changes) * (40 if self.generator.random() < 0.003 else 1)
                self.send_transaction(self.generate_transaction(change_count, "truncate" if self.generator.random() < 0.0004 else ""))
            time.sleep(0.03)

    def restart_ingest(self) -> None:
        self.ingest.kill()
        saved_sequence = self.ingest.saved_sequence
        self.ingest = self.run.cluster.open_ingest(self.name)
        self.ingest.saved_sequence = saved_sequence
        self.ingest.send(b"".join(transaction.log for transaction in self.transactions[max(0, saved_sequence - self.generator.randrange(20)):]))


def generate_query(generator: random.Random, extra_column: str | None) -> str:
    """Return a deterministic query, in which {item} and {line} stand for the tables."""
    pick = generator.choice
    hub, row_id, bound = pick((1, 2, 3, 5, 17, 40, 120)), generator.randrange(pick((20, OPTIONS.rows))), format_timestamp(get_micros() - 30_000_000)
    ids = ", ".join(str(generator.randrange(OPTIONS.rows)) for _ in range(pick((2, 60))))
    queries = [
        "SELECT _source, count(*), sum(amount), sum(price), count(note), sum(length(note)), sum(id) FROM {item} i GROUP BY 1",
        "SELECT state, count(*), min(amount), max(amount), min(code), max(note), max(day), bool_and(flag) FROM {item} i GROUP BY 1",
        f"SELECT state, count(*), sum(price), max(price) FROM {{item}} i WHERE hub = {hub} GROUP BY 1",
        f"SELECT count(*), sum(amount), min(seen), max(seen) FROM {{item}} i WHERE state = 'held' AND seen < '{bound}'",
        f"SELECT hub, count(*) FILTER (WHERE flag), min(price) FROM {{item}} i WHERE seen >= '{bound}' AND state IN ('{pick(STATES[:4])}', 'lost') GROUP BY 1",
        "SELECT state, count(DISTINCT hub), percentile_disc(0.5) WITHIN GROUP (ORDER BY price), bit_xor(amount) FROM {item} i GROUP BY 1",
        "SELECT code, count(*), sum(price) FROM {item} i GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 10",
        "SELECT label, count(*), sum(cost), max(cost), min(quantity), count(DISTINCT quantity) FROM {line} l GROUP BY 1",
        "SELECT count(*) FROM {item} i",
        "SELECT flag, state, count(*), min(id), max(id) FROM {item} i GROUP BY ROLLUP (1, 2)",
        f"SELECT _source, id, hub, state, amount, price, code, token, seen, day, flag, note FROM {{item}} i WHERE id IN ({row_id}, {ids})",
        f"SELECT _source, id, amount, note FROM {{item}} i WHERE code = 'LM{generator.randrange(5000):05d}'",
        f"SELECT _source, id, amount FROM {{item}} i WHERE hub = {generator.randrange(10, 60)} AND state = '{pick(STATES[:7])}'",
        f"SELECT _source, id, price FROM {{item}} i WHERE price BETWEEN {row_id % 400 - 30} AND {row_id % 400 - 29}.505",
        f"SELECT _source, id, seen FROM {{item}} i WHERE token = '{generate_value(generator, 'token') or uuid.UUID(int=0)}'",
        f"SELECT _source, id FROM {{item}} i WHERE seen > '{format_timestamp(get_micros() + 17_000_000)}'",
        f"SELECT _source, item_id, label, cost FROM {{line}} l WHERE item_id = {row_id // 3} AND label IN ('a', '{'long label ' * 5}')",
        f"SELECT i._source, id, note, cost FROM {{line}} l JOIN {{item}} i ON id = item_id WHERE quantity = {generator.randrange(2000)}",
        "SELECT state, count(*), sum(cost), sum(amount) FROM {item} i LEFT JOIN {line} l ON id = item_id AND i._source = l._source GROUP BY 1",
        "SELECT count(*), count(id), count(item_id), sum(quantity) FROM {item} i FULL JOIN {line} l ON id = item_id",
        f"SELECT count(*), sum(id) FROM {{item}} i WHERE hub = {hub} AND NOT EXISTS (SELECT 1 FROM {{line}} l WHERE item_id = id)",
        "SELECT _source, id, amount FROM {item} i ORDER BY amount DESC NULLS LAST, id, _source LIMIT 20",
        "SELECT count(*), sum(id) FROM (SELECT id, row_number() OVER (PARTITION BY code ORDER BY seen, id, _source) n FROM {item} i) w WHERE n <= 2",
        "SELECT n, count(*), sum(total) FROM (SELECT id, count(*) n, sum(amount) total FROM {item} i GROUP BY 1) g GROUP BY 1"]
    if extra_column:
        queries += [f"SELECT state, sum({extra_column}), count({extra_column}), min({extra_column}), max({extra_column}) FROM {{item}} i GROUP BY 1",
                    f"SELECT _source, id FROM {{item}} i WHERE {extra_column} = {generator.randrange(2000)}",
                    f"SELECT count(*), sum(id) FROM {{item}} i WHERE {extra_column} = -{extra_column[1:]}"]
    return pick(queries)


class Run:
    def __init__(self, cluster: FaultCluster) -> None:
        self.cluster, self.generator = cluster, random.Random(OPTIONS.seed)
        self.is_running = True
        self.extra_column: str | None = None
        self.answers: list[Answer] = []
        self.violations: list[str] = []
        self.error_counts: Counter[str] = Counter()
        self.fault_counts: Counter[str] = Counter()
        # The epoch is odd during a recovery. histories has the logs of each earlier even one.
        self.epoch = 0
        self.histories: dict[int, dict[str, list[Transaction]]] = {}
        self.senders: list[Sender] = []
        self.store_delays: dict[int, float] = {}
        self.numbers = itertools.count(1)
        self.named_snapshots: dict[str, int] = {}
        self.saved_results: dict[str, Answer] = {}

    def record_error(self, kind: str, error: SqlError) -> None:
        key = f"{error.sqlstate} {''.join(character for character in error.message[:60] if not character.isdigit())}"
        self.error_counts[key] += 1
        if self.error_counts[key] == 1:
            log_event(f"{'first' if error.sqlstate in DOCUMENTED_SQLSTATES else 'UNEXPECTED'} error of {kind=}: {error}")
        if error.sqlstate.startswith("XX"):
            self.violations.append(f"INTERNAL_ERROR {kind=} {error}")

    def run_client(self, action: Callable[[Connection, int, random.Random, dict], None], interval: float, node_id: int = 0) -> None:
        generator = random.Random(f"{OPTIONS.seed}{action.__name__}{node_id}")
        while self.is_running:
            with suppress(OSError, SqlError):
                target_id = node_id or generator.choice((*REPLICA_IDS, WORKER_ID))
                with self.cluster.open_connection(target_id, 60) as connection:
                    session = {"epoch": self.epoch, "snapshot": 0}
                    while self.is_running and session["epoch"] == self.epoch:
                        time.sleep(interval * generator.uniform(0.5, 1.5))
                        try:
                            action(connection, target_id, generator, session)
                        except SqlError as error:
                            self.record_error(action.__name__, error)
                            connection.execute("ROLLBACK")
                        connection.execute("CLOSE ALL; RESET ALL")
                        if not node_id:
                            break
            time.sleep(0.2)

    def apply_settings(self, connection: Connection, generator: random.Random) -> str:
        choices = ("SET aggregate_cache = off", f"SET scan_stripe_rows = {generator.choice((300, 4000))}", "SET exchange_min_rows = 10", "SET query_memory_limit = '16MB'")
        settings = "; ".join(setting for setting in choices if generator.random() < 0.25)
        connection.execute(settings or "SELECT 1")
        return settings

    def record_answer(self, kind: str, node_id: int, sql: str, result: Result, session: dict, sources: tuple[str, ...] = SOURCE_NAMES, **fields) -> int:
        try:
            snapshot = result.get_snapshot()
        except AssertionError:
            self.violations.append(f"NO_SNAPSHOT {kind=} {sql=}")
            return 0
        if session["epoch"] == self.epoch:
            self.answers.append(Answer(kind, node_id, sql, sources, snapshot, result.rows, self.epoch, **fields))
        return snapshot

    def run_query(self, connection: Connection, node_id: int, generator: random.Random, session: dict) -> None:
        sql, settings, choice = generate_query(generator, self.extra_column), self.apply_settings(connection, generator), generator.random()
        sources, min_snapshot = SOURCE_NAMES, session["snapshot"]
        if choice < 0.15:
            sources, min_snapshot = (generator.choice(SOURCE_NAMES),), 0
            connection.execute(f"SET snapshot_sources = '{sources[0]}'")
        elif choice < 0.4:
            connection.execute(f"SET max_staleness = '{STALENESS_LIMIT_MICROS}us'; SET staleness_wait = '{generator.choice((0, 500))}ms'")
            min_snapshot = max(min_snapshot, get_micros() - STALENESS_LIMIT_MICROS)
        elif choice < 0.5:
            watermark = min(sender.ingest.watermark for sender in self.senders)
            connection.execute(f"SET min_snapshot_timestamp = '{watermark}'")
            min_snapshot = max(min_snapshot, watermark)
        result = connection.execute(sql.format(item="item", line="line"))
        snapshot = self.record_answer("query", node_id, sql, result, session, sources, settings=settings, min_snapshot=min_snapshot)
        session["snapshot"] = snapshot if sources == SOURCE_NAMES else 0

    def run_transaction(self, connection: Connection, node_id: int, generator: random.Random, session: dict) -> None:
        connection.execute("BEGIN ISOLATION LEVEL REPEATABLE READ")
        extra_column = self.extra_column
        snapshot = connection.execute("SELECT count(*) FROM item").get_snapshot()
        for _ in range(generator.choice((3, 10, 40))):
            time.sleep(generator.random())
            sql, settings = generate_query(generator, extra_column), self.apply_settings(connection, generator)
            self.record_answer("transaction", node_id, sql, connection.execute(sql.format(item="item", line="line")), session, settings=settings, exact_snapshot=snapshot)
            if generator.random() < 0.3:
                other_id, sql = generator.choice(REPLICA_IDS), generate_query(generator, self.extra_column if self.extra_column == extra_column else None)
                try:
                    result = self.cluster.execute_sql(other_id, f"SET as_of_timestamp = '{format_timestamp(snapshot)}'", sql.format(item="item", line="line"))
                    self.record_answer("as_of", other_id, sql, result, session, exact_snapshot=snapshot)
                except SqlError as error:
                    self.record_error("as_of", error)
                except OSError:
                    pass
        connection.execute("COMMIT")

    def read_cursor(self, connection: Connection, node_id: int, generator: random.Random, session: dict) -> None:
        sql = generator.choice(("SELECT _source, id, amount, note, price FROM {item} i", "SELECT id, count(*), sum(amount), max(note) FROM {item} i GROUP BY 1",
                                "SELECT i._source, id, note, label, cost FROM {item} i LEFT JOIN {line} l ON id = item_id AND i._source = l._source",
                                "SELECT _source, id, repeat(code, 60) FROM {item} i WHERE flag"))
        settings = self.apply_settings(connection, generator)
        result = connection.execute(f"DECLARE rows_cursor CURSOR WITH HOLD FOR {sql.format(item='item', line='line')}")
        while True:
            fetched = connection.execute(f"FETCH {OPTIONS.rows // 10} FROM rows_cursor")
            result.notices += fetched.notices
            result.rows += fetched.rows
            if not fetched.rows:
                break
            time.sleep(generator.random() * 1.5)
        self.record_answer("cursor", node_id, sql, result, session, settings=settings)

    def read_subscription(self, connection: Connection, node_id: int, generator: random.Random, session: dict) -> None:
        sql, state, snapshot = generate_query(generator, None), Counter(), 0
        connection.execute(f"DECLARE changes CURSOR WITH HOLD FOR SUBSCRIBE ({sql.format(item='item', line='line')}) WITH (interval = '600ms')")
        for _ in range(12):
            rows = connection.execute("FETCH ALL FROM changes").rows
            for row in rows[:-1]:
                state[row[2:]] += int(row[1])
            min_snapshot, snapshot = snapshot, parse_timestamp(rows[-1][0])
            if min(state.values(), default=0) < 0 or rows[-1][1] != "0":
                self.violations.append(f"SUBSCRIPTION has a negative count or lacks its progress row: {sql=}")
            if session["epoch"] == self.epoch:
                self.answers.append(Answer("subscription", node_id, sql, SOURCE_NAMES, snapshot, list(state.elements()), self.epoch, min_snapshot=min_snapshot))

    def use_named_snapshot(self, connection: Connection, node_id: int, generator: random.Random, session: dict) -> None:
        if generator.random() < 0.08:
            name, timestamp = f"snapshot_{next(self.numbers)}", get_micros() + 1_500_000
            connection.execute(f"CREATE SNAPSHOT {name} AT '{format_timestamp(timestamp)}'")
            self.named_snapshots[name] = timestamp
        elif self.named_snapshots:
            name = generator.choice(list(self.named_snapshots))
            sql, settings = generate_query(generator, None), self.apply_settings(connection, generator)
            connection.execute(f"SET snapshot_name = {name}")
            self.record_answer("named_snapshot", node_id, sql, connection.execute(sql.format(item="item", line="line")), session,
                               settings=f"{settings} {name}", exact_snapshot=self.named_snapshots[name])

    def save_result(self, connection: Connection, node_id: int, generator: random.Random, session: dict) -> None:
        name, sql = f"reports.result_{next(self.numbers)}", f"SELECT _source AS origin, id, amount, note, seen FROM {{item}} i WHERE hub = {generator.randint(1, 9)}"
        settings = self.apply_settings(connection, generator)
        snapshot = connection.execute(f"CREATE TABLE {name} AS {sql.format(item='item')}").get_snapshot()
        if session["epoch"] == self.epoch:
            self.saved_results[name] = Answer("saved_result", node_id, sql, SOURCE_NAMES, snapshot, [], self.epoch, settings)
            self.read_saved_result(generator.choice(REPLICA_IDS), name)

    def read_saved_result(self, node_id: int, name: str) -> None:
        try:
            self.answers.append(replace(self.saved_results[name], rows=self.cluster.execute_sql(node_id, f"TABLE {name}").rows))
        except SqlError as error:
            if error.sqlstate == "42P01":
                self.violations.append(f"MISSING_WRITE {node_id=} {error}")
            raise

    def change_definitions(self, connection: Connection, node_id: int, generator: random.Random, session: dict) -> None:
        if self.extra_column and generator.random() < 0.2:
            column, self.extra_column = self.extra_column, None
            connection.execute(f"ALTER TABLE item DROP COLUMN {column}")
        elif self.extra_column:
            connection.execute(generator.choice((f"ALTER TABLE item ALTER {self.extra_column} TYPE {generator.choice(('integer', 'bigint', 'numeric(24,2)'))}",
                                                 f"CREATE INDEX IF NOT EXISTS by_{self.extra_column} ON item ({self.extra_column})")))
        elif self.fault_counts["add_column"] < EXTRA_COLUMN_COUNT:
            self.fault_counts["add_column"] += 1
            number = self.fault_counts["add_column"]
            connection.execute(f"ALTER TABLE item ADD COLUMN x{number} smallint DEFAULT -{number}")
            self.extra_column = f"x{number}"

    def start_nodes(self, *node_ids: int) -> None:
        for node_id in node_ids:
            self.cluster.extra_config = [f"checkpoint_interval_seconds = {OPTIONS.checkpoint_seconds}", *["scan_worker = true"] * (node_id == WORKER_ID)]
            self.cluster.start_nodes(node_id)

    def is_fresh(self, node_id: int, timestamp: int) -> bool:
        """A start needs the object store, so this restarts a node that has exited for that reason, as deploy/livemirror.service does."""
        if self.cluster.processes[node_id].poll() is not None:
            last_line = (self.cluster.directory / f"node-{node_id}.log").read_text().splitlines()[-1]
            require("The node cannot start" in last_line and "injected" in last_line, f"{node_id=} has exited: {last_line}")
            self.start_nodes(node_id)
        return self.cluster.is_ready(node_id) and bool(self.cluster.query_at(node_id, timestamp, "SELECT count(*) FROM item"))

    def wait_until_fresh(self, fault: str) -> None:
        timestamp = get_micros()
        if not poll_until(lambda: all(self.is_fresh(node_id, timestamp) for node_id in self.sort_exited_first()), 120):
            raise AssertionError(f"a node is not fresh 120 s after {fault=}: {self.cluster.describe_sources(1)}")

    def sort_exited_first(self) -> list[int]:
        return sorted(self.cluster.processes, key=lambda node_id: self.cluster.processes[node_id].poll() is None)

    def inject_fault(self, fault: str, generator: random.Random) -> None:
        cluster, node_id, seconds, sender = self.cluster, generator.choice(REPLICA_IDS), generator.choice((0.5, 2, 5, 12)), generator.choice(self.senders)
        other_ids = [other_id for other_id in REPLICA_IDS if other_id != node_id]
        node_id = WORKER_ID if fault.endswith("worker") else node_id
        log_event(f"{fault=} {node_id=} {seconds=} source={sender.name}")
        self.fault_counts[fault] += 1
        match fault:
            case "kill_node" | "kill_worker" | "kill_two_nodes" | "kill_all_nodes" | "stop_node" | "empty_disk":
                node_ids = {"kill_two_nodes": other_ids, "kill_all_nodes": REPLICA_IDS}.get(fault, [node_id])
                cluster.kill_nodes(*node_ids, signal_number=signal.SIGTERM if fault == "stop_node" else signal.SIGKILL)
                if fault == "empty_disk":
                    cluster.wipe_nodes(node_id)
                time.sleep(seconds / 2)
                self.start_nodes(*node_ids)
            case "old_disk":
                cluster.kill_nodes(node_id)
                directory, copy = cluster.directory / f"node-{node_id}", cluster.directory / f"copy-{node_id}"
                shutil.rmtree(directory)
                shutil.copytree(copy, directory)
                self.start_nodes(node_id)
            case "pause_node" | "pause_worker":
                cluster.processes[node_id].send_signal(signal.SIGSTOP)
                time.sleep(seconds)
                cluster.processes[node_id].send_signal(signal.SIGCONT)
            case "cut_off_node" | "cut_one_link":
                links = {link for other_id in (*other_ids, WORKER_ID) for link in ((node_id, other_id), (other_id, node_id))}
                cluster.blocked_links.update(links if fault == "cut_off_node" else [generator.choice(sorted(links))])
                time.sleep(seconds + 2)
                cluster.blocked_links.clear()
            case "fail_store" | "delay_store":
                node_ids = generator.choice(([node_id], other_ids, list(cluster.processes)))
                for target_id in node_ids:
                    cluster.s3_proxies[target_id].fault = "unavailable" if fault == "fail_store" else None
                    self.store_delays[cluster.s3_proxies[target_id].server_port] = 0 if fault == "fail_store" else generator.choice((0.3, 4))
                time.sleep(seconds + 4)
                self.store_delays.clear()
                for proxy in cluster.s3_proxies.values():
                    proxy.fault = None
            case "restart_sender":
                with sender.lock:
                    sender.restart_ingest()
            case "silence_source":
                with sender.lock:
                    time.sleep(seconds + 5)
            case "stall_transaction":
                with sender.lock:
                    transaction = sender.generate_transaction(25_000)
                    sender.ingest.send(transaction.log[:-100])
                    time.sleep(seconds + 5)
                    if generator.random() < 0.5:
                        sender.apply_transaction(transaction)
                        sender.ingest.send(transaction.log[-100:])
                    else:
                        sender.restart_ingest()
            case "reload_table":
                with sender.lock:
                    sender.send_transaction(sender.generate_transaction(2000, "load_begin", has_partial_load=True))
                    time.sleep(seconds)
                    sender.send_transaction(sender.generate_transaction(2000, "load_end"))
            case "vacuum_tables":
                with suppress(OSError, SqlError):
                    cluster.execute_sql(node_id, "VACUUM FULL")
            case "lose_disks":
                self.lose_disks()

    def lose_disks(self) -> None:
        """Erase the replicas' disks, recover from the checkpoints, and continue with other transactions than the lost ones."""
        cluster = self.cluster
        with self.senders[0].lock, self.senders[1].lock:
            self.histories[self.epoch] = {sender.name: sender.transactions for sender in self.senders}
            self.epoch += 1
            cluster.kill_nodes(*REPLICA_IDS)
            for sender in self.senders:
                sender.ingest.kill()
            cluster.wipe_nodes(*REPLICA_IDS)
            self.start_nodes(*REPLICA_IDS)
            cluster.wait_for_sql(*REPLICA_IDS)
            wait_until(lambda: cluster.run_admin(1, "recover"), "admin recover succeeds")
            cluster.wait_until_ready(*REPLICA_IDS)
            for sender in self.senders:
                sequence = max(int(cluster.get_source_column(node_id, sender.name, "saved_sequence") or 0) for node_id in REPLICA_IDS)
                log_event(f"source={sender.name} continues after {sequence=} of {len(sender.transactions)}")
                kept, sender.transactions, sender.rows = sender.transactions[:sequence], [], {}
                for transaction in kept:
                    sender.apply_transaction(transaction)
                sender.ingest = cluster.open_ingest(sender.name)
                sender.ingest.saved_sequence = sequence
                if kept[-1].has_partial_load:
                    sender.send_transaction(sender.generate_transaction(10, "load_end"))
            self.epoch += 1
        self.copy_disks()

    def copy_disks(self) -> None:
        for node_id in REPLICA_IDS:
            self.cluster.processes[node_id].send_signal(signal.SIGSTOP)
            time.sleep(0.1)
            shutil.rmtree(self.cluster.directory / f"copy-{node_id}", ignore_errors=True)
            shutil.copytree(self.cluster.directory / f"node-{node_id}", self.cluster.directory / f"copy-{node_id}")
            self.cluster.processes[node_id].send_signal(signal.SIGCONT)

    def inject_faults(self) -> None:
        """Each step has at most one fault of each group, and they overlap."""
        groups = (FAULTS[:9], FAULTS[9:11], FAULTS[11:13], FAULTS[13:18])
        deadline, pending = time.monotonic() + OPTIONS.seconds, []
        while time.monotonic() < deadline:
            time.sleep(self.generator.uniform(2, 6))
            if OPTIONS.control:
                continue
            pending = pending or self.generator.sample(list(OPTIONS.faults), len(OPTIONS.faults))
            faults = [pending.pop()]
            for group in groups if faults != ["lose_disks"] else ():
                candidates = [fault for fault in group if fault in OPTIONS.faults]
                if faults[0] not in group and candidates and self.generator.random() < 0.55:
                    faults.append(next((fault for fault in pending if fault in group), self.generator.choice(candidates)))
            pending = [fault for fault in pending if fault not in faults]
            failures: list[Exception] = []

            def inject_later(fault: str, generator: random.Random) -> None:
                time.sleep(generator.uniform(0, 4))
                try:
                    self.inject_fault(fault, generator)
                except Exception as error:
                    failures.append(error)
            for thread in [start_thread(inject_later, fault, random.Random(self.generator.random())) for fault in faults]:
                thread.join(240)
                require(not thread.is_alive(), f"{faults=} have not ended after 240 s")
            require(not failures, f"{faults=} {failures=}")
            self.wait_until_fresh("+".join(faults))

    def record_history(self) -> None:
        cluster, delays = self.cluster, self.store_delays

        class DelayingHandler(S3RequestHandler):
            def delay_request(self) -> None:
                time.sleep(delays.get(self.server.server_port, 0) * random.random())
                self.forward_request()
            do_GET = do_HEAD = do_PUT = do_POST = do_DELETE = delay_request

        cluster.cache_size = OPTIONS.cache_size
        cluster.enable_s3(4)
        cluster.enable_peer_proxies(4)
        for proxy in cluster.s3_proxies.values():
            proxy.RequestHandlerClass = DelayingHandler
        self.start_nodes(*REPLICA_IDS, WORKER_ID)
        cluster.wait_until_ready(*cluster.processes)
        cluster.execute_sql(1, *(f"CREATE TABLE {table} ({columns}, PRIMARY KEY ({', '.join(TABLE_KEYS[table])}))" for table, columns in TABLE_COLUMNS.items()),
                            *(f"CREATE INDEX ON {index}" for index in INDEXES), "CREATE SCHEMA reports AUTHORIZATION livemirror",
                            *(f"CREATE SOURCE {name}" for name in SOURCE_NAMES))
        self.senders = [Sender(self, name) for name in SOURCE_NAMES]
        for sender in self.senders:
            sender.send_transaction(sender.generate_transaction(OPTIONS.rows * 4 // 3))
        sender_threads = [start_thread(sender.stream_changes) for sender in self.senders]
        self.wait_until_fresh("start")
        self.copy_disks()
        for node_id in cluster.processes:
            start_thread(self.run_client, self.run_query, 0.25, node_id)
        for action, interval in ((self.run_transaction, 0.5), (self.read_cursor, 1), (self.read_subscription, 0.5), (self.use_named_snapshot, 0.3),
                                 (self.save_result, 3), (self.change_definitions, 5)):
            start_thread(self.run_client, action, interval)
        start_thread(self.run_client, self.run_transaction, 0.5, WORKER_ID)
        try:
            self.inject_faults()
        except AssertionError as error:
            self.violations.append(f"AVAILABILITY {error}")
        else:
            log_event(cluster.execute_sql(1, "SELECT state, left(error, 90), count(*) FROM system.snapshots GROUP BY 1, 2").rows)
            self.is_running = False
            for thread in sender_threads:
                thread.join(30)
            self.check_durability()
        self.is_running = False
        self.histories[self.epoch] = {sender.name: sender.transactions for sender in self.senders}
        for node_id in cluster.processes:
            lines = (cluster.directory / f"node-{node_id}.log").read_text(errors="replace").splitlines()
            for line in {line[24:160]: line for line in lines if " ERROR " in line or line.startswith("java.lang.")}.values():
                log_event(f"log of {node_id=}: {line}")

    def check_durability(self) -> None:
        """Kill every process right after the last acknowledgements, and read everything with no sender running."""
        timestamp = get_micros()
        for sender in self.senders:
            sender.ingest.send(encode_heartbeat(timestamp))
        wait_until(lambda: all(sender.ingest.watermark >= timestamp for sender in self.senders), "the last heartbeats are saved")
        self.cluster.kill_nodes(*self.cluster.processes)
        for sender in self.senders:
            sender.ingest.kill()
        self.start_nodes(*REPLICA_IDS)
        self.cluster.wait_until_ready(*REPLICA_IDS)
        for node_id in REPLICA_IDS:
            for sql in ("SELECT _source, id, hub, state, amount, price, code, token, seen, day, flag, note FROM {item} i", "SELECT _source, item_id, label, quantity, cost FROM {line} l"):
                result = self.cluster.query_at(node_id, timestamp, sql.format(item="item", line="line"))
                self.record_answer("final", node_id, sql, result, {"epoch": self.epoch}, min_snapshot=timestamp)
        for name in list(self.saved_results):
            self.read_saved_result(1, name)


def normalize_rows(rows: list[Row]) -> Counter[Row]:
    """A widened column has more decimal digits in the mirror than in PostgreSQL."""
    return Counter(tuple(value.removesuffix(".00") if value else value for value in row) for row in rows)


def check_answers(oracle: Connection, history: dict[str, list[Transaction]], answers: list[Answer]) -> list[tuple[Answer, str]]:
    extra_columns = {"item": {f"x{number}": -number for number in range(1, EXTRA_COLUMN_COUNT + 1)}, "line": {}}
    for table, columns in TABLE_COLUMNS.items():
        oracle.execute(f"DROP TABLE IF EXISTS {table}; CREATE UNLOGGED TABLE {table} (_source text, {columns}, extra jsonb, PRIMARY KEY ({', '.join(TABLE_KEYS[table])}, _source))")
    for index in INDEXES:
        oracle.execute(f"CREATE INDEX ON {index}")
    pending = sorted(((transaction, name) for name, log in history.items() for transaction in log), key=lambda pair: -pair[0].timestamp)
    violations, is_loading = [], dict.fromkeys(SOURCE_NAMES, False)
    for answer_index, answer in enumerate(sorted(answers, key=lambda answer: answer.snapshot)):
        written: dict[tuple, Record | None] = {}
        while pending and pending[-1][0].timestamp <= answer.snapshot:
            transaction, name = pending.pop()
            is_loading[name] = transaction.has_partial_load
            for table in transaction.truncated_tables:
                oracle.execute(f"DELETE FROM {table} WHERE _source = '{name}'")
                written = {key: row for key, row in written.items() if key[:2] != (name, table)}
            written |= {(name, *key): row for key, row in transaction.rows.items()}
        for table, key_columns in TABLE_KEYS.items():
            rows = {(name, key): row for (name, written_table, key), row in written.items() if written_table == table}
            if rows:
                keys = [{"_source": name, **dict(zip(key_columns, key))} for name, key in rows]
                oracle.execute(f"DELETE FROM {table} t USING json_populate_recordset(NULL::public.{table}, $1) k WHERE "
                               + " AND ".join(f"t.{column} = k.{column}" for column in ("_source", *key_columns)), [encode_json(keys)])
                new_rows = [{"_source": name, **row, "extra": {column: value for column, value in row.items() if column[0] == "x"}} for (name, _), row in rows.items() if row]
                oracle.execute(f"INSERT INTO {table} SELECT * FROM json_populate_recordset(NULL::public.{table}, $1)", [encode_json(new_rows)])
        if answer_index % 300 == 0:
            oracle.execute("VACUUM ANALYZE")
        relations = {table: "(SELECT *" + "".join(f", CASE WHEN extra ? '{column}' THEN (extra ->> '{column}')::integer ELSE {default} END {column}"
                                                 for column, default in extra_columns[table].items() if column in answer.sql)
                     + f" FROM {table} WHERE _source IN ({', '.join(map(quote_literal, answer.sources))}))" for table in TABLE_COLUMNS}
        expected, actual = normalize_rows(oracle.execute(answer.sql.format(**relations)).rows), normalize_rows(answer.rows)
        if expected != actual:
            violations.append((answer, f"WRONG_ROWS missing={list(expected - actual)[:2]} unexpected={list(actual - expected)[:2]}"))
        if "{line}" in answer.sql and any(is_loading[name] for name in answer.sources):
            violations.append((answer, "PARTIAL_LOAD"))
    return violations + check_timestamps(answers)


def check_timestamps(answers: list[Answer]) -> list[tuple[Answer, str]]:
    return [(answer, f"WRONG_SNAPSHOT min_snapshot={answer.min_snapshot} exact_snapshot={answer.exact_snapshot}") for answer in answers
            if answer.snapshot < answer.min_snapshot or answer.exact_snapshot not in (0, answer.snapshot)]


def require_detected_mutations(oracle: Connection, history: dict[str, list[Transaction]], answer: Answer) -> int:
    """answer has every row of table item at the end of history."""
    log = history["first"]
    index = max(index for index, transaction in enumerate(log) if sum(key[0] == "item" for key in transaction.rows) > 3)
    partial = replace(log[index], rows=dict(list(log[index].rows.items())[:1]))
    mutations = {
        "missing_row": (history, replace(answer, rows=answer.rows[1:])),
        "duplicate_row": (history, replace(answer, rows=answer.rows + answer.rows[:1])),
        "lost_transaction": (history, replace(answer, snapshot=log[index].timestamp - 1, min_snapshot=0)),
        "partial_transaction": (history | {"first": [*log[:index], partial, *log[index + 1:]]}, answer),
        "stale_snapshot": (history, replace(answer, min_snapshot=answer.snapshot + 1)),
        "changed_snapshot": (history, replace(answer, exact_snapshot=answer.snapshot - 1))}
    for name, (mutated_history, mutated_answer) in mutations.items():
        require(check_answers(oracle, mutated_history, [mutated_answer]), f"the checker has missed mutation={name}")
    return len(mutations)


def main() -> tuple[bool, str]:
    with create_fault_cluster(OPTIONS.seed) as cluster:
        run = Run(cluster)
        if OPTIONS.record and OPTIONS.record.exists():
            vars(run).update(pickle.loads(OPTIONS.record.read_bytes()))
        else:
            run.record_history()
            if OPTIONS.record:
                OPTIONS.record.write_bytes(pickle.dumps({name: getattr(run, name) for name in ("answers", "histories", "epoch", "violations", "error_counts", "fault_counts")}))
        cluster.stop_processes()
        server = Server(cluster.directory / "postgres", 18)
        server.initialize_directory()
        server.start_server()
        cluster.exit_stack.callback(server.stop_server)
        answers = [answer for answer in run.answers if answer.epoch in run.histories]
        sample = sorted(run.generator.sample(answers, len(answers)), key=lambda answer: answer.kind == "query")[:OPTIONS.max_compared]
        mismatches = check_timestamps(answers)
        with Connection(server.port, "-c work_mem=64MB -c max_parallel_workers_per_gather=0", 300, "postgres") as oracle:
            for epoch, history in run.histories.items():
                mismatches += check_answers(oracle, history, [answer for answer in sample if answer.epoch == epoch])
            final = next((answer for answer in answers if answer.kind == "final"), None)
            mutation_count = require_detected_mutations(oracle, run.histories[run.epoch], final) if final else 0
        run.violations += [f"{detail} {replace(answer, rows=[])}" for answer, detail in mismatches]
        for key, count in sorted(run.error_counts.items()):
            print(f"{count:6} {key}")
        for violation in run.violations[:25]:
            print(shorten_text(violation, 1000))
        return not run.violations, (f"violation_count={len(run.violations)} answer_count={len(answers)} compared={dict(Counter(answer.kind for answer in sample))} "
                                    f"faults={dict(run.fault_counts)} {mutation_count=}")


run_main("replayed_query_history", main)
