#!/usr/bin/env python3
"""Checks a cluster with TLS and S3 under overlapping faults of clocks, disks, power, S3 and the network. Needs root, loop devices, gcc and libfaketime.

The load has pushed sources, cached aggregates with a moving time bound, indexes, transactions, cursors, writable tables and named snapshots.
Each answer is compared with a model. After each round of faults, every node must be ready and fresh again without an operator.
"""

import argparse
import bisect
import itertools
import mmap
import os
import random
import re
import shutil
import signal
import struct
import subprocess
import sys
import time
from collections import Counter, defaultdict
from collections.abc import Callable, Iterable, Iterator
from contextlib import ExitStack, contextmanager, suppress
from pathlib import Path

sys.path[:0] = [str(Path(__file__).resolve().parent.parent / name) for name in ("log", "operator", "storage", "lib")]
from cluster import Ingest, encode_heartbeat, encode_transaction, get_micros, require, run_main, shorten_text
from disk_fault_history import DiskImage, enter_mount_namespace
from fault_cluster import DIGEST_QUERY, ModelSource, log_event, poll_until, start_thread
from network_cluster import NetworkCluster, enter_network_namespace
from pgwire import Connection, Result, SqlError, format_timestamp, parse_timestamp
from secure_cluster import SecureCluster, create_security_directory
from store_fault_history import REQUEST_FAULTS, RandomFaultHandler

FAULTS = "clock,clock,power,power_all,full,inodes,freeze,disk_failure,io_errors,slow_disk,s3,s3_all,kill,pause,partition,corrupt_cache"
STORE_DISK_ID = 0
TAG_COUNT, DUE_STEP_MICROS, ACCOUNT_COUNT = 499, 40_000, 20
DUE_ORIGIN = get_micros() - 600_000_000
CREATE_ITEM = ("CREATE TABLE item (id bigint PRIMARY KEY, amount bigint NOT NULL, sequence bigint NOT NULL, tag integer, "
               "due_at timestamptz, padding text)")
PADDING_QUERY = DIGEST_QUERY.replace("GROUP BY", "WHERE split_part(padding, ':', 1) = id::text GROUP BY")
DUE_QUERY = "SELECT now(), count(*), sum(amount) FROM item WHERE due_at < now() - interval '10 seconds'"


class CombinedCluster(SecureCluster, NetworkCluster):
    def open_ingest(self, name: str) -> Ingest:
        os.environ["LIVEMIRROR_JAVA_OPTIONS"] = "-Xmx256m -XX:+UseSerialGC -XX:TieredStopAtLevel=1"
        try:
            return super().open_ingest(name)
        finally:
            del os.environ["LIVEMIRROR_JAVA_OPTIONS"]


class TaggedSource(ModelSource):
    """Also records each tag's (timestamp, count, sum), and each change as (timestamp, id, count delta, amount delta)."""

    def __init__(self, cluster: CombinedCluster, name: str) -> None:
        super().__init__(cluster, name)
        self.tag_histories: dict[int, list[tuple[int, int, int]]] = defaultdict(lambda: [(0, 0, 0)])
        self.deltas: list[tuple[int, int, int, int]] = []

    def record_delta(self, row_id: int, sign: int, amount: int) -> None:
        history = self.tag_histories[amount % TAG_COUNT]
        history.append((self.clock, history[-1][1] + sign, history[-1][2] + sign * amount))
        self.deltas.append((self.clock, row_id, sign, sign * amount))
        self.amount_sum += sign * amount

    def generate_transaction(self, written_ids: Iterable[int], deleted_ids: Iterable[int] = ()) -> bytes:
        sequence, changes = len(self.log) + 1, []
        self.advance_clock()
        for row_id in deleted_ids:
            if row_id in self.amounts:
                self.record_delta(row_id, -1, self.amounts.pop(row_id))
                changes.append({"op": "delete", "table": "item", "key": {"id": row_id}})
        for row_id in written_ids:
            amount, is_update = self.random.getrandbits(40), row_id in self.amounts
            row = {"id": row_id, "amount": amount, "sequence": sequence, "tag": amount % TAG_COUNT}
            if is_update:
                self.record_delta(row_id, -1, self.amounts[row_id])
            else:
                row |= {"due_at": format_timestamp(DUE_ORIGIN + row_id * DUE_STEP_MICROS), "padding": f"{row_id}:{self.random.randbytes(60).hex()}"}
            self.amounts[row_id] = amount
            self.record_delta(row_id, 1, amount)
            changes.append({"op": "update" if is_update else "insert", "table": "item", "row": row})
        self.digests.append((len(self.amounts), self.amount_sum, sequence))
        self.timestamps.append(self.clock)
        self.log.append(b"")
        return encode_transaction(sequence, self.clock, changes) + encode_heartbeat(self.clock)

    def get_tag_totals(self, tag: int, timestamp: int) -> tuple[int, int]:
        history = self.tag_histories[tag]
        return history[bisect.bisect_right(history, timestamp, key=lambda entry: entry[0]) - 1][1:]


class Run:
    def __init__(self, cluster: CombinedCluster, options: argparse.Namespace) -> None:
        self.cluster, self.options, self.random = cluster, options, random.Random(options.seed)
        self.node_ids = list(range(1, options.nodes + 1))
        self.environments: dict[int, dict[str, str]] = {}
        self.frozen_ids: set[int] = set()
        self.rounds = list(options.round)
        self.disks: dict[int, DiskImage] = {}
        self.io_settings: dict[int, mmap.mmap] = {}
        self.counts: Counter[str] = Counter()
        self.violations: list[str] = []
        self.logged_errors: set[tuple[str, int, str]] = set()
        self.due_answers: list[tuple[int, int, int, int, int]] = []
        self.write_ids = itertools.count(1)
        self.committed_ids: set[int] = set()
        self.failed_writes: dict[int, str] = {}
        self.snapshot_ids = itertools.count(1)
        self.ready_snapshots: set[str] = set()
        self.snapshot_timestamps: dict[str, int] = {}
        self.is_running = True

    def record_violation(self, kind: str, detail: str) -> None:
        self.counts["VIOLATION " + kind] += 1
        if self.counts["VIOLATION " + kind] <= 4:
            self.violations.append(f"{kind}: {detail}")
            log_event(f"VIOLATION {kind}: {detail}")

    def record_error(self, client_name: str, node_id: int, error: SqlError) -> None:
        self.counts[f"{client_name} {error.sqlstate}"] += 1
        key = client_name, node_id, re.sub(r"\S*\d\S*", "", error.message)[:40]
        if key not in self.logged_errors and error.sqlstate != "72000" and "repeat the transaction" not in error.message:
            self.logged_errors.add(key)
            log_event(f"  error: {client_name} {node_id=} {shorten_text(error, 330)}")
        if error.sqlstate == "XX000":
            self.record_violation("INTERNAL_ERROR", f"{client_name} {node_id=} {error}")

    def run_client(self, check: Callable[[Connection, int, dict], None], node_id: int, interval: float) -> None:
        while self.is_running:
            with suppress(OSError), self.cluster.open_connection(node_id, 100) as connection:
                state: dict = {}
                while self.is_running:
                    time.sleep(interval * 2 * random.random())
                    try:
                        check(connection, node_id, state)
                        self.counts[check.__name__] += 1
                    except SqlError as error:
                        self.record_error(check.__name__, node_id, error)
                        with suppress(SqlError):
                            connection.execute("ROLLBACK")
                    except AssertionError as error:
                        self.record_violation(check.__name__, f"{node_id=} {error}")
                        break
            time.sleep(0.5)

    def start_client(self, *arguments: object) -> None:
        def repeat_client() -> None:
            while self.is_running:
                try:
                    self.run_client(*arguments)
                except SqlError:
                    time.sleep(0.5)
        start_thread(repeat_client)

    def require_digest(self, result: Result) -> None:
        mismatch = self.cluster.find_mismatch(result)
        require(not mismatch, str(mismatch))

    def check_dashboard(self, connection: Connection, node_id: int, state: dict) -> None:
        limit_millis, sql = random.choice((0, 0, 100, 500)), random.choice((DIGEST_QUERY, DUE_QUERY, "tag", "tag", PADDING_QUERY))
        tag = random.randrange(TAG_COUNT)
        connection.execute(f"SET max_staleness = '{f'{limit_millis}ms' if limit_millis else 'off'}'")
        send_time = get_micros()
        try:
            result = connection.execute(f"SELECT amount FROM item WHERE tag = {tag}" if sql == "tag" else sql)
        except SqlError as error:
            if error.sqlstate == "57014":
                log_event(f"  timeout: {node_id=} {limit_millis=} {sql=}")
            raise
        snapshot = result.get_snapshot()
        require(snapshot >= state.get("snapshot", 0), f"{snapshot=} is below the previous one: {state}")
        require(not limit_millis or send_time - snapshot <= limit_millis * 1000, f"lag={send_time - snapshot}us exceeds {limit_millis=}")
        state["snapshot"] = snapshot
        if sql == DUE_QUERY:
            now, count, total = result.rows[0]
            self.due_answers.append((snapshot, parse_timestamp(now), int(count), int(total or 0), node_id))
        elif sql == "tag":
            expected = tuple(map(sum, zip(*(source.get_tag_totals(tag, snapshot) for source in self.cluster.sources.values()))))
            actual = len(result.rows), sum(int(row[0]) for row in result.rows)
            require(actual == expected, f"{tag=} {snapshot=} {expected=} {actual=}")
        else:
            self.require_digest(result)

    def check_transaction(self, connection: Connection, node_id: int, state: dict) -> None:
        connection.execute("BEGIN ISOLATION LEVEL REPEATABLE READ")
        first = connection.execute(DIGEST_QUERY)
        self.require_digest(first)
        connection.execute("DECLARE rows_cursor CURSOR FOR SELECT _source, id, amount FROM item WHERE tag < 20")
        rows = connection.execute("FETCH 100 FROM rows_cursor").rows
        time.sleep(random.choice((2, 10, 30)))
        try:
            rows += connection.execute("FETCH ALL FROM rows_cursor").rows
            second = connection.execute(PADDING_QUERY)
        except SqlError as error:
            log_event(f"  open transaction failed: {node_id=} {shorten_text(error, 250)}")
            raise
        connection.execute("COMMIT")
        require(sorted(second.rows) == sorted(first.rows) and second.get_snapshot() == first.get_snapshot(), f"{first=} {second=}")
        totals = [source.get_tag_totals(tag, first.get_snapshot()) for source in self.cluster.sources.values() for tag in range(20)]
        require((len(rows), sum(int(row[2]) for row in rows)) == tuple(map(sum, zip(*totals))), f"the cursor has row_count={len(rows)}")

    def check_write(self, connection: Connection, node_id: int, state: dict) -> None:
        write_id = next(self.write_ids)
        self.failed_writes[write_id] = "no COMMIT was sent"
        is_single_statement = random.random() < 0.3
        if not is_single_statement:
            connection.execute("BEGIN")
            connection.execute(f"UPDATE reports.account SET balance = balance + {write_id} WHERE id = {write_id % ACCOUNT_COUNT}")
            connection.execute(f"INSERT INTO reports.entry VALUES ({write_id}, {write_id})")
        del self.failed_writes[write_id]
        try:
            connection.execute(f"INSERT INTO reports.entry VALUES ({write_id}, 0)" if is_single_statement else "COMMIT")
        except SqlError as error:
            if error.sqlstate != "08007":
                self.failed_writes[write_id] = str(error)
            raise
        self.committed_ids.add(write_id)

    def check_writable_tables(self, connection: Connection, node_id: int, state: dict) -> None:
        committed_ids = set(self.committed_ids)
        rows = connection.execute("SELECT id, amount FROM reports.entry UNION ALL SELECT 0, -sum(balance) FROM reports.account").rows
        ids = [int(row[0]) for row in rows]
        require(len(ids) == len(set(ids)), f"repeated ids: {Counter(ids).most_common(3)}")
        require(committed_ids <= set(ids), f"missing committed ids: {sorted(committed_ids - set(ids))[:5]}")
        require(sum(int(row[1]) for row in rows) == 0, "reports.entry and reports.account differ")
        require(state.get("ids", set()) <= set(ids), "a visible write has disappeared")
        state["ids"] = set(ids)
        for write_id in set(ids) & set(self.failed_writes):
            require(False, f"{write_id=} is visible after: {self.failed_writes.pop(write_id, None)}")

    def check_snapshots(self, connection: Connection, node_id: int, state: dict) -> None:
        connection.execute("RESET snapshot_name")
        rows = connection.execute("SELECT name, state, error FROM system.snapshots").rows
        for name, snapshot_state, error in rows:
            if snapshot_state in ("failed", "partial") or error:
                log_event(f"  snapshot {name=} {snapshot_state=} {error=}")
                self.counts["snapshot " + snapshot_state] += 1
            if snapshot_state == "failed" or (snapshot_state == "ready" and len(rows) > 5 and random.random() < 0.3):
                self.ready_snapshots.discard(name)
                connection.execute(f"DROP SNAPSHOT {name}")
            elif snapshot_state == "ready":
                self.ready_snapshots.add(name)
        names = [row[0] for row in rows if row[0] in self.ready_snapshots]
        for name in random.sample(names, min(2, len(names))):
            connection.execute(f"SET snapshot_name = '{name}'")
            result = connection.execute(PADDING_QUERY)
            self.require_digest(result)
            require(self.snapshot_timestamps.setdefault(name, result.get_snapshot()) == result.get_snapshot(), f"the timestamp of {name=} has changed")
            self.counts["snapshot reads"] += 1
        connection.execute("RESET snapshot_name")
        if sum(row[1] == "pending" for row in rows) < 2:
            connection.execute(f"CREATE SNAPSHOT snapshot_{next(self.snapshot_ids)}")

    def check_index(self, connection: Connection, node_id: int, state: dict) -> None:
        connection.execute("DROP INDEX IF EXISTS item_tag" if random.random() < 0.15 else "CREATE INDEX IF NOT EXISTS item_tag ON item (tag)")

    def check_due_answers(self) -> None:
        """Replay the changes into a Fenwick tree of count and sum by id."""
        deltas = sorted(itertools.chain(*(source.deltas for source in self.cluster.sources.values())))
        counts, sums, position = [0] * (self.options.rows + 1), [0] * (self.options.rows + 1), 0
        for snapshot, now, count, total, node_id in sorted(self.due_answers):
            while position < len(deltas) and deltas[position][0] <= snapshot:
                _, row_id, count_delta, amount_delta = deltas[position]
                position, index = position + 1, row_id + 1
                while index <= self.options.rows:
                    counts[index] += count_delta
                    sums[index] += amount_delta
                    index += index & -index
            index, expected = max(0, min(self.options.rows, -((DUE_ORIGIN - now + 10_000_000) // DUE_STEP_MICROS))), (0, 0)
            while index:
                expected, index = (expected[0] + counts[index], expected[1] + sums[index]), index & index - 1
            if expected != (count, total):
                self.record_violation("MOVING_BOUND", f"{node_id=} {snapshot=} {now=} {expected=} actual={count, total}")

    @contextmanager
    def inject_clock(self, node_id: int) -> Iterator[None]:
        offset_seconds = self.random.choice((-1, 1)) * self.random.choice((1, 4, 20, 200, 600, 86400 * 20))
        log_event(f"  {offset_seconds=}")
        self.cluster.set_clock_offset(node_id, offset_seconds)
        if self.random.random() < 0.4 and self.cluster.processes[node_id].poll() is None and node_id not in self.frozen_ids:
            log_event("  restart with that clock")
            self.cluster.kill_nodes(node_id)
            self.cluster.start_nodes(node_id)
            time.sleep(10)
        yield
        self.cluster.set_clock_offset(node_id, 0)

    @contextmanager
    def cut_power(self, node_ids: list[int]) -> Iterator[None]:
        for node_id in node_ids:
            self.cluster.processes[node_id].send_signal(signal.SIGSTOP)
        disks = list(self.disks.values()) if node_ids == self.node_ids else [self.disks[node_id] for node_id in node_ids]
        for disk in disks:
            disk.shut_down()
        self.cluster.kill_nodes(*node_ids)
        time.sleep(1)
        for disk in disks:
            disk.remount_image()
        time.sleep(self.random.choice((0, 3)))
        self.cluster.start_nodes(*node_ids)
        yield

    def inject_power(self, node_id: int):
        return self.cut_power([node_id])

    def inject_power_all(self, node_id: int):
        return self.cut_power(self.node_ids)

    @contextmanager
    def inject_full(self, node_id: int) -> Iterator[None]:
        self.disks[node_id].require_mount()
        path, remaining_bytes = self.disks[node_id].path / "filler", self.random.choice((0, 0, 0, 20, 70, 110, 140)) << 20
        log_event(f"  {remaining_bytes=}")
        with path.open("ab") as file:
            for step in 64 << 20, 1 << 20, 4096:
                with suppress(OSError):
                    while not remaining_bytes or shutil.disk_usage(path).free - step > remaining_bytes:
                        os.posix_fallocate(file.fileno(), os.fstat(file.fileno()).st_size, step)
        yield
        path.unlink(missing_ok=True)

    def inject_full_store(self, node_id: int):
        return self.inject_full(STORE_DISK_ID)

    @contextmanager
    def inject_inodes(self, node_id: int) -> Iterator[None]:
        self.disks[node_id].require_mount()
        directory = self.disks[node_id].path / "empty-files"
        with suppress(OSError):
            directory.mkdir()
            for index in itertools.count():
                (directory / str(index)).touch()
        yield
        shutil.rmtree(directory, ignore_errors=True)

    @contextmanager
    def inject_freeze(self, node_id: int) -> Iterator[None]:
        self.disks[node_id].set_frozen(True)
        self.frozen_ids.add(node_id)
        try:
            yield
        finally:
            self.disks[node_id].set_frozen(False)
            self.frozen_ids.remove(node_id)

    @contextmanager
    def inject_disk_failure(self, node_id: int) -> Iterator[None]:
        self.disks[node_id].shut_down()
        yield
        with self.cut_power([node_id]):
            pass

    @contextmanager
    def set_io_faults(self, node_id: int, *settings: int) -> Iterator[None]:
        self.io_settings[node_id][:20] = struct.pack("5i", *settings, 0)
        yield
        self.io_settings[node_id][:4] = bytes(4)
        log_event(f"  {node_id=} io {settings=} fault_count={struct.unpack_from('i', self.io_settings[node_id], 16)[0]}")

    def inject_io_errors(self, node_id: int):
        return self.set_io_faults(node_id, self.random.choice((1, 1, 2, 4, 8, 14, 15)), self.random.choice((20, 300, 1000)), self.random.choice((5, 28, 28)), 0)

    def inject_slow_disk(self, node_id: int):
        return self.set_io_faults(node_id, 15, self.random.choice((100, 1000)), 0, self.random.choice((50_000, 900_000, 4_000_000)))

    @contextmanager
    def set_s3_faults(self, node_ids: list[int]) -> Iterator[None]:
        setting = self.random.choice((0.2, 0.6, 1)), self.random.sample(REQUEST_FAULTS, self.random.choice((1, 1, 3)))
        log_event(f"  s3 {setting=}")
        for node_id in node_ids:
            self.cluster.s3_proxies[node_id].fault = setting
        yield
        for node_id in node_ids:
            self.cluster.s3_proxies[node_id].fault = None

    @contextmanager
    def inject_s3_stall(self, node_id: int) -> Iterator[None]:
        self.cluster.s3_proxies[node_id].fault = 1, ["stalled"]
        log_event(self.cluster.describe_sources(node_id))
        yield
        self.cluster.s3_proxies[node_id].fault = None

    def inject_s3(self, node_id: int):
        return self.set_s3_faults([node_id])

    def inject_s3_all(self, node_id: int):
        return self.set_s3_faults(self.node_ids)

    @contextmanager
    def inject_kill(self, node_id: int) -> Iterator[None]:
        self.cluster.kill_nodes(node_id)
        self.cluster.start_nodes(node_id)
        yield

    @contextmanager
    def inject_pause(self, node_id: int) -> Iterator[None]:
        self.cluster.processes[node_id].send_signal(signal.SIGSTOP)
        yield
        self.cluster.processes[node_id].send_signal(signal.SIGCONT)

    @contextmanager
    def inject_partition(self, node_id: int) -> Iterator[None]:
        peer_ids = self.random.sample([other for other in self.node_ids if other != node_id], self.random.choice((1, len(self.node_ids) - 1)))
        self.cluster.set_rules([match for peer_id in peer_ids for link in ((node_id, peer_id), (peer_id, node_id))
                                for match in self.cluster.match_node_packets(*link)])
        yield
        self.cluster.set_rules([])

    @contextmanager
    def inject_corrupt_cache(self, node_id: int) -> Iterator[None]:
        for path in list((self.disks[node_id].path / "object-cache").rglob("*")):
            with suppress(OSError, ValueError), path.open("r+b") as file:
                if self.random.random() < 0.5:
                    os.pwrite(file.fileno(), self.random.randbytes(4), self.random.randrange(path.stat().st_size - 4))
        yield

    def is_fresh(self, timestamp: int) -> bool:
        for node_id in self.node_ids:
            if self.cluster.processes[node_id].poll() is not None:
                lines = (self.cluster.directory / f"node-{node_id}.log").read_text(errors="replace").splitlines()
                log_event(f"  {node_id=} exited with status={self.cluster.processes[node_id].poll()}: {[line for line in lines if not line.startswith(chr(9))][-2:]}")
                self.cluster.start_nodes(node_id)
        for node_id in self.node_ids:
            self.cluster.execute_sql(node_id, "SET max_staleness = '1s'", f"SET min_snapshot_timestamp = '{timestamp}'", DIGEST_QUERY)
        return self.cluster.is_ready(*self.node_ids)

    def require_recovery(self) -> None:
        start_time, timestamp = time.monotonic(), get_micros()
        has_recovered = poll_until(lambda: self.is_fresh(timestamp), 100)
        for source in self.cluster.sources.values():
            require(source.ingest.process.poll() is None, f"the sender of {source.name} exited: {source.ingest.get_stderr()}")
        if not has_recovered:
            for node_id, process in self.cluster.processes.items():
                process.send_signal(signal.SIGQUIT)
                log_event(f"{node_id=} ready={poll_until(lambda: self.cluster.is_ready(node_id), 1)} {self.cluster.describe_sources(node_id)}")
            time.sleep(self.options.inspection_seconds)
        require(has_recovered, "the nodes are not ready and fresh 100 s after the faults")
        log_event(f"recovered in {time.monotonic() - start_time:.1f} s")

    def run_round(self) -> None:
        names = list(dict.fromkeys(self.random.choices(self.options.faults.split(","), k=self.random.choice((1, 2, 2, 3)))))
        if self.rounds:
            names = self.rounds.pop(0).split("+")
        node_id = self.random.choice(self.node_ids)
        self.logged_errors.clear()
        with ExitStack() as faults:
            # Nothing can end or write to a frozen or failed disk, so those faults come last.
            for name in sorted(names, key=lambda name: (name == "freeze") + 2 * (name == "disk_failure")):
                if name == "disk_failure" and "freeze" in names:
                    continue
                node_id = self.random.choice((node_id, self.random.choice(self.node_ids)))
                log_event(f"fault={name} {node_id=}")
                faults.enter_context(getattr(self, "inject_" + name)(node_id))
                time.sleep(self.random.choice((0.3, 3, 6)))
            time.sleep(self.options.hold_seconds or self.random.choice((2, 8, 16)))
        self.require_recovery()
        time.sleep(2)

    def prepare_node(self, node_id: int, library: Path) -> None:
        cluster = self.cluster
        self.disks[node_id] = DiskImage(cluster.directory / f"node-{node_id}", 900 << 20)
        settings_path = cluster.directory / f"io-faults-{node_id}"
        settings_path.write_bytes(bytes(20))
        with settings_path.open("r+b") as file:
            self.io_settings[node_id] = mmap.mmap(file.fileno(), 20)
        cluster.set_clock_offset(node_id, 0)
        environment, fault_disk = cluster.node_environments[node_id], self.disks.get(STORE_DISK_ID, self.disks[node_id])
        self.environments[node_id] = environment | {
            "LD_PRELOAD": f"{library} {environment['LD_PRELOAD']}", "IO_FAULT_DIRECTORY": str(fault_disk.path),
            "IO_FAULT_SETTINGS": str(settings_path), "LIVEMIRROR_NODE_JAVA_OPTIONS": "-XX:TieredStopAtLevel=1"}

    def start_cluster(self) -> None:
        cluster = self.cluster
        library = cluster.directory / "io_faults.so"
        subprocess.run(["gcc", "-O2", "-shared", "-fPIC", "-o", library, Path(__file__).with_name("io_faults.c")], check=True)
        cluster.memory, cluster.cache_size = "1g", self.options.cache_size
        cluster.extra_config += [f"checkpoint_interval_seconds = {self.options.checkpoint_seconds}"]
        if self.options.directory_store:
            self.disks[STORE_DISK_ID] = DiskImage(cluster.object_directory, 900 << 20)
        else:
            cluster.enable_s3(len(self.node_ids))
        for proxy in cluster.s3_proxies.values():
            proxy.RequestHandlerClass = RandomFaultHandler
        for node_id in self.node_ids:
            self.prepare_node(node_id, library)
        cluster.exit_stack.callback(self.unmount_disks)
        start_nodes = cluster.start_nodes
        cluster.start_nodes = lambda *node_ids: (cluster.node_environments.update(self.environments), start_nodes(*node_ids))
        cluster.start_nodes(*self.node_ids)
        cluster.wait_until_ready(*self.node_ids)
        cluster.execute_sql(1, CREATE_ITEM, "CREATE INDEX item_tag ON item (tag)", "CREATE SCHEMA reports AUTHORIZATION livemirror",
                            "CREATE TABLE reports.entry (id bigint, amount bigint)",
                            f"CREATE TABLE reports.account AS SELECT id, 0::bigint AS balance FROM generate_series(0, {ACCOUNT_COUNT}) id")
        for name in (f"shard_{number}" for number in range(1, self.options.sources + 1)):
            cluster.execute_sql(1, f"CREATE SOURCE {name}")
            cluster.sources[name] = TaggedSource(cluster, name)
        for source in cluster.sources.values():
            source.insert_rows(self.options.rows)
            source.start_stream(self.options.changes, 0.02)

    def unmount_disks(self) -> None:
        self.is_running = False
        self.cluster.stop_processes()
        if self.options.log_directory:
            self.options.log_directory.mkdir(exist_ok=True)
            for path in self.cluster.directory.glob("node-*.log"):
                shutil.copy(path, self.options.log_directory)
        for disk in self.disks.values():
            disk.unmount_image()

    def execute_rounds(self) -> None:
        self.start_cluster()
        for node_id in self.node_ids:
            for check, interval in ((self.check_dashboard, 0.12), (self.check_transaction, 1), (self.check_write, 0.8),
                                    (self.check_writable_tables, 0.3), (self.check_snapshots, 6), (self.check_index, 15)):
                self.start_client(check, node_id, interval)
        self.require_recovery()
        deadline = time.monotonic() + self.options.seconds
        try:
            while time.monotonic() < deadline:
                self.run_round()
            for node_id in self.node_ids:
                with self.cluster.open_connection(node_id) as connection:
                    self.check_writable_tables(connection, node_id, {})
        finally:
            self.is_running = False
            self.check_due_answers()
            print(dict(sorted(self.counts.items())), flush=True)


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    for name, default in {"seed": 1, "seconds": 240, "nodes": 3, "sources": 2, "rows": 60_000, "changes": 25, "checkpoint-seconds": 4,
                          "inspection-seconds": 2, "hold-seconds": 0}.items():
        parser.add_argument("--" + name, type=int, default=default)
    parser.add_argument("--faults", default=FAULTS)
    parser.add_argument("--round", action="append", default=[], help="the faults of one of the first rounds, such as full+kill")
    parser.add_argument("--cache-size", default="300m")
    parser.add_argument("--directory-store", action="store_true", help="io_errors and slow_disk then affect the store, and full_store is available")
    parser.add_argument("--log-directory", type=Path, help="receives the nodes' logs")
    return parser.parse_args()


def main() -> tuple[bool, str]:
    options = parse_options()
    with ExitStack() as exit_stack:
        run = Run(CombinedCluster(exit_stack, options.seed, create_security_directory(exit_stack)), options)
        run.execute_rounds()
        return not run.violations, "; ".join(run.violations[:2]) or "all answers are exact, and the cluster recovered from each round"


if __name__ == "__main__":
    enter_mount_namespace()
    enter_network_namespace()
    run_main("combined_fault_history", main)
