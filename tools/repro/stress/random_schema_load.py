#!/usr/bin/env python3
"""A seeded load on three nodes with memory = "1g" and S3, in rounds with other counts of tables, columns and sources.

The rounds take turns without a fault, with a silent source, with an S3 outage and with both. Hot rows change and expensive queries run
throughout. No node may exit or exceed its memory, every answer must be right, and the cluster must catch up after each round.
"""

import argparse
import itertools
import random
import re
import threading
import time
from collections import Counter
from contextlib import suppress
from pathlib import Path

from stress_support import describe_exits, read_node_log, save_node_logs, set_s3_fault
from cluster import encode_heartbeat, encode_transaction, get_micros, require, run_main
from fault_cluster import FaultCluster, HistoryChecker, create_fault_cluster, log_event, poll_until, start_thread
from pgwire import SqlError
from table_load import TableSet

MEMORY_MIB, HOT_ROW_COUNT, CATCH_UP_TIMEOUT = 1024, 1000, 300
MAX_SOURCE_COUNT, MAX_TABLE_COUNT, MAX_COLUMN_COUNT, MAX_TOTAL_COLUMN_COUNT = 12, 1200, 800, 60_000
MAX_UNSAVED_TRANSACTION_COUNT = 3


class TableSource:
    """Sends a transaction to all of its tables each second, or a heartbeat while it has none."""

    def __init__(self, cluster: FaultCluster, name: str) -> None:
        cluster.execute_sql(1, "SET statement_timeout = 0", f"CREATE SOURCE {name}")
        self.name, self.ingest = name, cluster.open_ingest(name)
        self.tables: TableSet | None = None
        self.sequence = 0
        self.lock = threading.Lock()
        start_thread(self.send_changes)

    def send_changes(self) -> None:
        while self.ingest.process.poll() is None:
            with self.lock:
                timestamp, data = get_micros(), b""
                if self.tables and self.sequence - self.ingest.saved_sequence < MAX_UNSAVED_TRANSACTION_COUNT:
                    self.sequence += 1
                    data = encode_transaction(self.sequence, timestamp, self.tables.create_inserts(self.sequence))
            self.ingest.send(data + encode_heartbeat(timestamp))
            time.sleep(1 if data else 0.1)

    def set_tables(self, tables: TableSet | None) -> None:
        with self.lock:
            self.tables = tables


class NodeMonitor:
    """Samples the nodes' memory, and runs queries that need much of it."""

    def __init__(self, cluster: FaultCluster) -> None:
        self.cluster, self.peak_mib = cluster, 0
        self.outcomes: Counter[str] = Counter()
        self.violations: list[str] = []
        start_thread(self.sample_memory)
        start_thread(self.run_queries)

    def sample_memory(self) -> None:
        while not self.cluster.is_stopped:
            for process in self.cluster.processes.values():
                with suppress(OSError):
                    sizes = re.findall(r"Rss(?:Anon|Shmem):\s+(\d+)", Path(f"/proc/{process.pid}/status").read_text())
                    self.peak_mib = max(self.peak_mib, sum(map(int, sizes)) >> 10)
            time.sleep(0.2)

    def run_queries(self) -> None:
        generator = random.Random(self.cluster.seed)
        while not self.cluster.is_stopped:
            size = choose_count(generator, 1000, 2_000_000)
            sql = generator.choice([f"SELECT count(DISTINCT n::text) FROM generate_series(1, {size}) n",
                                    f"SELECT cardinality(string_to_array(repeat('a', {size}), NULL))",
                                    f"SELECT length(repeat('{'a' * 40}', {size})) / 40"])
            try:
                rows = self.cluster.execute_sql(generator.randint(1, 3), "SET statement_timeout = '5s'", sql).rows
                self.outcomes["answered"] += 1
                if rows != [(str(size),)]:
                    self.violations.append(f"{sql}: {rows=}")
            except SqlError as error:
                self.outcomes[error.sqlstate] += 1
                if not re.fullmatch("53...|54...|57014|55000", error.sqlstate) or "Java heap" in str(error):
                    self.violations.append(f"{sql}: {error}")
            except OSError as error:
                self.violations.append(f"{sql}: {error!r}")
            time.sleep(2)

    def require_health(self) -> None:
        require(not describe_exits(self.cluster), f"exits={describe_exits(self.cluster)}")
        for node_id in self.cluster.processes:
            require("OutOfMemoryError" not in read_node_log(self.cluster, node_id), f"{node_id=} logged an OutOfMemoryError")
        require(0 < self.peak_mib <= MEMORY_MIB, f"peak_mib={self.peak_mib} is outside memory={MEMORY_MIB}")
        require(not self.violations, f"{self.violations[:1]}")


def choose_count(generator: random.Random, minimum: int, maximum: int) -> int:
    return round(minimum * (maximum / minimum) ** generator.random())


def run_round(cluster: FaultCluster, monitor: NodeMonitor, generator: random.Random, round_index: int,
              options: argparse.Namespace) -> None:
    column_count = choose_count(generator, 4, MAX_COLUMN_COUNT)
    max_table_count = min(MAX_TABLE_COUNT, MAX_TOTAL_COLUMN_COUNT // column_count)
    tables = TableSet(f"round_{round_index}", choose_count(generator, max_table_count // 10, max_table_count), column_count,
                      choose_count(generator, 2, column_count))
    source_count, load_seconds = generator.randint(1, MAX_SOURCE_COUNT), generator.randint(20, 70)
    if round_index < options.first_round:
        return
    sources = [TableSource(cluster, f"round_{round_index}_{index}") for index in range(source_count)]
    is_silent, has_outage = not options.control and round_index % 2 == 1, not options.control and round_index % 4 >= 2
    log_event(f"{tables} source_count={len(sources)} {load_seconds=} {is_silent=} {has_outage=}")
    tables.create_tables(cluster)
    for source in sources:
        source.set_tables(tables)
    if is_silent:
        cluster.sources["shard_2"].stop_stream()
    time.sleep(5)
    set_s3_fault(cluster, "unavailable" if has_outage else None)
    poll_until(monitor.require_health, load_seconds)
    set_s3_fault(cluster, None)
    if is_silent:
        cluster.sources["shard_2"].start_stream(0, 0.05)
    for source in sources:
        source.set_tables(None)
    timestamp, end_time = get_micros(), time.monotonic()
    require(poll_until(lambda: monitor.require_health() or cluster.query_at(1, timestamp), CATCH_UP_TIMEOUT),
            f"the cluster has not caught up after {CATCH_UP_TIMEOUT} s: {cluster.describe_sources(1)}")
    row_counts = {source.name: source.sequence for source in sources}
    log_event(f"caught up in {time.monotonic() - end_time:.0f} s: peak_mib={monitor.peak_mib} row_counts={list(row_counts.values())}")
    mismatch = tables.find_mismatch(cluster, timestamp, row_counts)
    require(not mismatch, str(mismatch))
    for source in sources:
        source.ingest.process.kill()
        cluster.execute_sql(1, "SET statement_timeout = 0", f"DROP SOURCE {source.name}")
    tables.drop_tables(cluster)


def main() -> tuple[bool, str]:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--seconds", type=int, default=240, help="no round starts after this time")
    parser.add_argument("--first-round", type=int, default=0, help="skip the earlier rounds")
    parser.add_argument("--control", action="store_true", help="leave out the faults")
    options = parser.parse_args()
    with create_fault_cluster(options.seed) as cluster:
        save_node_logs(cluster)
        cluster.memory, cluster.cache_size = f"{MEMORY_MIB}m", "256m"
        cluster.enable_s3()
        hot_source, silent_source = cluster.start_cluster(source_count=2)
        hot_source.insert_rows(HOT_ROW_COUNT, HOT_ROW_COUNT)
        hot_source.start_stream(200, 0.05)
        silent_source.start_stream(0, 0.05)
        monitor, checker = NodeMonitor(cluster), HistoryChecker(cluster, cluster.processes, 0.3)
        generator, deadline = random.Random(options.seed), time.monotonic() + options.seconds
        for round_index in itertools.takewhile(lambda _: time.monotonic() < deadline, itertools.count()):
            run_round(cluster, monitor, generator, round_index, options)
        hot_source.stop_stream()
        cluster.require_exact_result(*cluster.processes)
        monitor.require_health()
        return True, (f"round_count={round_index + 1} peak_mib={monitor.peak_mib} expensive_queries={dict(monitor.outcomes)} "
                      + checker.require_valid_history())


run_main("random_schema_load", main)
