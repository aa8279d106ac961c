#!/usr/bin/env python3
"""Compares every value with a model while tables are created, altered and dropped, beside open transactions and faults.

Senders leave large transactions open, truncate, change keys, fall silent and redeliver. Readers use scans, key lookups, filters and
cached aggregates, also in transactions and cursors that outlive DDL and restarts (P1 to P4, P7, P20, P25, P26, P36, P37, P44, P47).
Node 4 is a gateway-only node that gets no fault, so its snapshots must stay readable.
"""

import argparse
import itertools
import random
import re
import shutil
import signal
import sys
import threading
import time
import traceback
import uuid
from collections import Counter
from collections.abc import Callable
from dataclasses import dataclass, field
from decimal import Decimal
from pathlib import Path
from typing import Any

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))
from cluster import Record, encode_heartbeat, encode_transaction, get_micros, require, run_main, shorten_text
from fault_cluster import FaultCluster, create_fault_cluster, log_event, poll_until, start_thread
from pgwire import Connection, Result, SqlError, quote_literal

GATEWAY_ID = 4
# Each chain lists ever wider types.
TYPE_CHAINS = [["smallint", "integer", "bigint", "numeric(22,2)", "numeric"], ["integer", "numeric(14,2)", "numeric(18,4)", "numeric(30,6)"],
               ["numeric(8,2)", "numeric(12,4)", "numeric"], ["real", "double precision"], ["varchar(20)", "varchar(200)", "text"], ["text"]]
KEY_TYPES: dict[str, Callable[[int], str]] = {
    "integer": str, "text": lambda number: f"key{number}", "uuid": lambda number: str(uuid.UUID(int=number * 7919 ** 7)),
    "citext": lambda number: random.choice(("key", "KEY", "Key")) + str(number),
    "numeric": lambda number: str(number) + random.choice(("", ".0", ".00")),
    "numeric[]": lambda number: "{1,%d%s}" % (number, random.choice(("", ".0")))}
Values = dict[int, str | None]


@dataclass
class Column:
    id: int
    name: str
    types: list[str]
    default: str | None = None

    def is_text(self) -> bool:
        return self.types[-1] == "text"

    def generate_value(self) -> str:
        type_name = self.types[0]
        if self.is_text():
            return random.choice(("a", "b", "", random.randbytes(8).hex(), random.randbytes(8 if "20)" in type_name else 60).hex()))
        if type_name in ("real", "double precision"):
            return str(random.randrange(-9999, 9999) / 4)
        limit = {"smallint": 30_000, "integer": 2 * 10 ** 9, "bigint": 9 * 10 ** 18, "numeric": 10 ** 25}.get(type_name)
        precision, scale = (0, 0) if limit else map(int, re.findall(r"\d+", type_name))
        limit = random.choice((100, limit or 10 ** min(precision, 20) - 1))
        return format(Decimal(random.randrange(-limit, limit)).scaleb(-scale), "f")

    def parse_value(self, text: str | None) -> Any:
        return text if text is None or self.is_text() else Decimal(text)


@dataclass
class Table:
    name: str
    key_type: str
    key_count: int
    columns: list[Column] = field(default_factory=list)
    columns_by_id: dict[int, Column] = field(default_factory=lambda: {0: Column(0, "c0", ["text"])})

    def create_column(self) -> tuple[Column, str]:
        column = Column(len(self.columns_by_id), f"c{len(self.columns_by_id)}", list(random.choice(TYPE_CHAINS)))
        if random.random() < 0.6:
            column.default = "d" * 700 if column.types == ["text"] and random.random() < 0.5 else column.generate_value()
        self.columns_by_id[column.id] = column
        return column, f"{column.name} {column.types[0]} DEFAULT {quote_literal(column.default)}"

    def find_column(self, name: str) -> Column:
        return self.columns_by_id[int(name[1:].partition("_")[0])]


class Source:
    def __init__(self, history: "History", name: str) -> None:
        self.history, self.name = history, name
        self.ingest = history.cluster.open_ingest(name)
        self.versions: dict[str, dict[int, list[tuple[int, Values | None]]]] = {}
        self.rows: dict[str, dict[int, Values]] = {}
        self.log: list[bytes] = []
        self.clock = 0
        self.is_clock_reusable = False

    def list_rows(self, table: Table, timestamp: int, key: int | None = None) -> list[Values]:
        versions = self.versions.get(table.name, {})
        chains = list(versions.values()) if key is None else [versions.get(key, [])]
        rows = (next((row for start, row in reversed(chain) if start <= timestamp), None) for chain in chains)
        return [row for row in rows if row]

    def store_row(self, table: Table, key: int, row: Values | None) -> None:
        self.versions.setdefault(table.name, {}).setdefault(key, []).append((self.clock, row))
        if row:
            self.rows[table.name][key] = row
        else:
            del self.rows[table.name][key]

    def generate_change(self, table: Table, rare_probability: float) -> Record:
        rows, format_key = self.rows.setdefault(table.name, {}), KEY_TYPES[table.key_type]
        if random.random() < rare_probability * (20 if table.key_count < 100 else 0.3):
            for key in list(rows):
                self.store_row(table, key, None)
            return {"op": "truncate", "table": table.name}
        key = random.randrange(table.key_count if random.random() < 0.8 else 5)
        change: Record = {"op": "insert", "table": table.name}
        previous = rows.get(key, {})
        if previous:
            change.update(op="update", key={"c0": format_key(key)})
            if random.random() < 0.3:
                self.store_row(table, key, None)
                key = random.randrange(table.key_count)
                if key in rows or random.random() < 0.5:
                    return {**change, "op": "delete"}
        columns = [column for column in table.columns if random.random() < 0.5]
        values = {column.id: None if random.random() < 0.1 else column.generate_value() for column in columns}
        for column in columns:
            if column.types == ["text"] and table.key_count < 1000 and random.random() < 3 * rare_probability:
                values[column.id] = random.randbytes(random.choice((140_000, 700_000, 1_300_000))).hex()
        values[0] = format_key(key)
        self.store_row(table, key, {**previous, **values})
        return {**change, "row": {table.columns_by_id[column_id].name: value for column_id, value in values.items()}}

    def advance_clock(self) -> int:
        self.clock, self.is_clock_reusable = max(self.clock + 1, get_micros()), False
        return self.clock

    def send_transaction(self) -> None:
        time.sleep(0.02)
        if self.ingest.process.poll() is not None:
            self.history.record_violation("SENDER", f"{self.name} exited: {self.ingest.get_stderr()}")
            self.restart_sender()
        if not self.history.is_writing or len(self.log) > self.ingest.saved_sequence + 300:
            self.ingest.send(encode_heartbeat(self.advance_clock()))
            return
        is_large = random.random() < 0.002
        with self.history.write_lock:
            if not self.is_clock_reusable:
                self.advance_clock()
            changes = [self.generate_change(random.choice(self.history.tables), 0.00002 if is_large else 0.0005)
                       for _ in range(25_000 if is_large else random.choice((0, 1, 5, 40)))]
            self.log.append(encode_transaction(len(self.log) + 1, self.clock, changes))
        self.ingest.send(self.log[-1][:-200])
        if is_large:
            time.sleep(random.uniform(0, 6))
        if random.random() < (0.3 if is_large else 0.001):
            self.restart_sender()
        else:
            self.ingest.send(self.log[-1][-200:])
        self.is_clock_reusable = random.random() < 0.3
        if not self.is_clock_reusable:
            self.ingest.send(encode_heartbeat(self.clock))
        if random.random() < 0.0005:
            time.sleep(random.uniform(2, 12))

    def restart_sender(self) -> None:
        start_index = max(0, self.ingest.saved_sequence - random.choice((0, 10, 300)))
        self.ingest.kill()
        poll_until(lambda: self.history.cluster.is_ready(GATEWAY_ID), 30)
        self.ingest = self.history.cluster.open_ingest(self.name)
        self.ingest.send(b"".join(self.log[start_index:]))


class History:
    def __init__(self, cluster: FaultCluster) -> None:
        self.cluster = cluster
        self.tables: list[Table] = []
        self.sources: list[Source] = []
        self.counts: Counter[str] = Counter()
        self.violations: list[str] = []
        self.numbers = itertools.count()
        self.write_lock, self.schema_lock = threading.Lock(), threading.Lock()
        self.is_running = self.is_writing = True

    def record_violation(self, kind: str, detail: str) -> None:
        self.counts[kind] += 1
        if self.counts[kind] <= 4 and self.is_running:
            self.violations.append(shorten_text(f"{kind}: {detail}", 650))
            log_event("VIOLATION " + self.violations[-1])

    def repeat_action(self, action: Callable[..., None], *arguments: object) -> None:
        while self.is_running:
            try:
                action(*arguments)
            except SqlError as error:
                self.record_error(action.__name__, error)
            except OSError:
                time.sleep(0.3)
            except Exception:
                self.record_violation("HARNESS", traceback.format_exc()[-500:])

    def record_error(self, context: str, error: SqlError) -> None:
        kind = f"{context}:{error.sqlstate}"
        self.counts[kind] += 1
        if error.sqlstate.startswith("XX"):
            self.record_violation("INTERNAL", f"{context}: {error}")
        elif self.counts[kind] <= 2 and not error.sqlstate.startswith("42"):
            log_event(f"{context}: {error}")
        time.sleep(0.1)

    def execute_ddl(self, sql: str) -> None:
        log_event(shorten_text(sql, 110))
        with Connection(self.cluster.get_port(GATEWAY_ID, 0), timeout=120) as connection:
            connection.execute(sql)
        self.counts["ddl"] += 1

    def create_table(self) -> None:
        table = Table(f"t{next(self.numbers)}", random.choice(list(KEY_TYPES)), random.choice((30, 500, 6000)))
        columns, definitions = zip(*(table.create_column() for _ in range(4)))
        self.execute_ddl(f"CREATE TABLE {table.name} (c0 {table.key_type} PRIMARY KEY, {', '.join(definitions)})")
        table.columns = list(columns)
        self.tables = [*self.tables, table]

    def change_schema(self) -> None:
        time.sleep(random.choice((0, 0, 0.3, 2, 5)))
        with self.schema_lock:
            self.execute_random_ddl()

    def execute_random_ddl(self) -> None:
        table, choice = random.choice(self.tables), random.random()
        column, prefix = random.choice(table.columns), f"ALTER TABLE {table.name}"
        if not self.is_writing:
            return
        if choice < 0.06:
            self.create_table()
            with self.write_lock:
                self.tables = [other for other in self.tables if other is not table]
                sequences = [(source, len(source.log)) for source in self.sources]
            if poll_until(lambda: all(source.ingest.saved_sequence >= sequence for source, sequence in sequences), 30):
                self.execute_ddl(f"DROP TABLE {table.name}")
        elif choice < 0.25:
            column, definition = table.create_column()
            self.execute_ddl(f"{prefix} ADD COLUMN {definition}")
            table.columns = [*table.columns, column]
        elif choice < 0.42 and len(table.columns) > 2:
            self.execute_ddl(f"{prefix} DROP COLUMN {column.name}")
            table.columns = [other for other in table.columns if other is not column]
        elif choice < 0.5:
            name = f"c{column.id}_{next(self.numbers)}"
            self.execute_ddl(f"{prefix} RENAME COLUMN {column.name} TO {name}")
            column.name = name
        elif choice < 0.7 and table.key_type in ("integer", "text"):
            self.execute_ddl(f"{prefix} ALTER COLUMN c0 TYPE {'bigint' if table.key_type == 'integer' else random.choice(('text', 'citext'))}")
        elif len(column.types) > 1:
            self.execute_ddl(f"{prefix} ALTER COLUMN {column.name} TYPE {column.types[1]}")
            column.types = column.types[1:]

    def compare_rows(self, context: str, table: Table, result: Result, snapshot: int, key: int | None = None,
                     predicate: Callable[[Values], bool] = bool) -> None:
        columns = [table.find_column(name) for name in result.columns[1:]]
        actual = Counter((row[0], *map(Column.parse_value, columns, row[1:])) for row in result.rows)
        expected = Counter((source.name, *(column.parse_value(row.get(column.id, column.default)) for column in columns))
                           for source in self.sources for row in source.list_rows(table, snapshot, key) if predicate(row))
        self.counts["rows"] += len(result.rows)
        if actual != expected:
            missing, extra = (sorted(tuple(shorten_text(value, 24) for value in row) for row in rows)
                              for rows in (expected - actual, actual - expected))
            self.record_violation("ROWS", f"{context} key_type={table.key_type} {snapshot=} {result.columns}: "
                                          f"{len(missing)} missing {missing[:1]}, {len(extra)} extra {extra[:1]}")

    def check_query(self, connection: Connection, table: Table, context: str, kind: str | None = None) -> int:
        kind = kind or random.choice(("scan", "key", "key", "key", "filter", "aggregate", "aggregate"))
        sql, key = f"SELECT _source, * FROM {table.name}", None
        name = random.choice(connection.execute(sql + " LIMIT 0").columns[2:])
        column = table.find_column(name)
        predicate: Callable[[Values], bool] = bool

        def get_value(row: Values) -> Any:
            return column.parse_value(row.get(column.id, column.default))
        if kind == "aggregate":
            for _ in range(3):
                result = connection.execute(f"SELECT count(*), count({name}), count(*) FILTER (WHERE {name} > '5') FROM {table.name}")
                values = [get_value(row) for source in self.sources for row in source.list_rows(table, result.get_snapshot())]
                present = [value for value in values if value is not None]
                expected = tuple(map(str, (len(values), len(present), sum(value > column.parse_value("5") for value in present))))
                if result.rows != [expected]:
                    self.record_violation("AGGREGATE", f"{context} {table.name}.{name}: {expected=} actual={result.rows}")
        else:
            if kind == "key":
                key = random.randrange(random.choice((5, table.key_count)))
                sql += f" WHERE c0 = '{KEY_TYPES[table.key_type](key)}'"
            elif kind == "filter":
                bound = str(random.randrange(-100, 100))
                sql += f" WHERE {name} BETWEEN '{bound}' AND '99'"
                low, high = column.parse_value(bound), column.parse_value("99")
                predicate = lambda row: get_value(row) is not None and low <= get_value(row) <= high  # noqa: E731
            result = connection.execute(sql)
            self.compare_rows(f"{context} {sql}", table, result, result.get_snapshot(), key, predicate)
        self.counts["answers"] += 1
        return result.get_snapshot()

    def read_newest(self) -> None:
        node_id = random.choice(list(self.cluster.processes))
        with self.cluster.open_connection(node_id) as connection:
            snapshots = []
            for _ in range(10):
                snapshots.append(self.check_query(connection, random.choice(self.tables), f"{node_id=}"))
                time.sleep(0.1)
            if snapshots != sorted(snapshots):
                self.record_violation("ORDER", str(snapshots))

    def read_repeatably(self) -> None:
        with Connection(self.cluster.get_port(GATEWAY_ID, 0), "-c statement_timeout=60s", 90) as connection:
            tables = self.tables
            connection.execute("BEGIN ISOLATION LEVEL REPEATABLE READ")
            snapshot = connection.execute(f"SELECT count(*) FROM {tables[0].name}").get_snapshot()
            connection.execute(f"DECLARE held CURSOR WITH HOLD FOR SELECT _source, * FROM {tables[-1].name}; SAVEPOINT retry")
            for _ in range(random.choice((1, 4, 12))):
                time.sleep(random.uniform(0, 6))
                table = random.choice(tables)
                try:
                    if self.check_query(connection, table, "transaction") != snapshot:
                        self.record_violation("SNAPSHOT", f"the transaction left {snapshot=}")
                    self.counts["transaction_answers"] += 1
                except SqlError as error:
                    if error.sqlstate in ("40001", "57014"):
                        self.record_violation("LEASE", f"{table.name} age={(get_micros() - snapshot) / 1e6}s: {error}")
                        return
                    self.record_error("transaction", error)
                    connection.execute("ROLLBACK TO retry")
            connection.execute("COMMIT")
            self.compare_rows("cursor", tables[-1], connection.execute("FETCH ALL held"), snapshot)
            self.counts["cursors"] += 1

    def inject_fault(self, fault: str) -> None:
        cluster, node_id = self.cluster, random.randint(1, 3)
        log_event(f"{fault=} {node_id=}")
        if fault == "pause":
            cluster.processes[node_id].send_signal(signal.SIGSTOP)
            time.sleep(random.uniform(0.3, 8))
            cluster.processes[node_id].send_signal(signal.SIGCONT)
        elif fault == "partition":
            links = [link for link in cluster.peer_proxy_ports if node_id in link]
            cluster.blocked_links.update(random.sample(links, random.choice((1, 2, len(links)))))
            time.sleep(random.uniform(1, 10))
            cluster.blocked_links.clear()
        else:
            node_ids = (1, 2, 3) if fault == "kill_all" else (node_id,)
            cluster.kill_nodes(*node_ids, signal_number=signal.SIGTERM if fault == "stop" else signal.SIGKILL)
            if fault == "wipe":
                cluster.wipe_nodes(node_id)
            time.sleep(random.choice((0, 0, 6)))
            cluster.start_nodes(*node_ids)
        cluster.wait_until_ready(*cluster.processes)

    def run_history(self, seconds: int, faults: list[str]) -> None:
        for _ in range(5):
            self.create_table()
        for name in ("first", "second", "third"):
            self.execute_ddl(f"CREATE SOURCE {name}")
            self.sources.append(Source(self, name))
        self.cluster.wait_until_ready(*self.cluster.processes)
        for action in (*(source.send_transaction for source in self.sources), self.change_schema, self.read_newest, *[self.read_repeatably] * 4):
            start_thread(self.repeat_action, action)
        deadline = time.monotonic() + seconds
        while time.monotonic() < deadline:
            time.sleep(random.uniform(2, 9))
            if faults:
                self.inject_fault(random.choice(faults))
        with self.schema_lock:  # A running statement could drop a table during the final comparison.
            self.is_writing = False
        require(poll_until(lambda: all(source.ingest.saved_sequence == len(source.log) for source in self.sources), 60),
                f"the senders did not save their logs: {self.cluster.describe_sources(GATEWAY_ID)}")
        for node_id in self.cluster.processes:
            with self.cluster.open_connection(node_id) as connection:
                connection.execute(f"SET min_snapshot_timestamp = '{get_micros()}'")
                for table in self.tables:
                    self.check_query(connection, table, f"final {node_id=}", "scan")
        anomalies = self.cluster.execute_sql(GATEWAY_ID, "SELECT name, anomaly_count FROM system.sources WHERE anomaly_count > 0").rows
        require(not anomalies, f"expected no anomaly, got {anomalies}")


def main() -> tuple[bool, str]:
    parser = argparse.ArgumentParser(description=__doc__)
    for name, default in dict(seed=1, seconds=90, checkpoint_interval=3, faults="pause,partition,kill,stop,wipe,kill_all").items():
        parser.add_argument("--" + name.replace("_", "-"), type=type(default), default=default)
    parser.add_argument("--log-directory", type=Path, help="receives the nodes' logs")
    parser.add_argument("--control", action="store_true", help="inject no fault")
    options = parser.parse_args()
    random.seed(options.seed)
    with create_fault_cluster() as cluster:
        cluster.enable_peer_proxies(GATEWAY_ID)
        cluster.extra_config = ["gateway_only = true"]
        cluster.start_nodes(GATEWAY_ID)
        cluster.extra_config = [f"checkpoint_interval_seconds = {options.checkpoint_interval}"]
        cluster.start_cluster(source_count=0)
        history = History(cluster)
        try:
            history.run_history(options.seconds, [] if options.control else options.faults.split(","))
        finally:
            history.is_running = False
            log_event(dict(history.counts))
            log_event(cluster.describe_sources(GATEWAY_ID))
            if options.log_directory:
                options.log_directory.mkdir(parents=True, exist_ok=True)
                for path in cluster.directory.glob("node-*.log"):
                    shutil.copy(path, options.log_directory)
        return not history.violations, f"seed={options.seed} answers={history.counts['answers']} violations={history.violations[:1]}"


run_main("random_schema_history", main)
