#!/usr/bin/env python3
"""Checks answers, transactions and cursors under object store faults, while replay and queries depend on reads from the store.

Keys are hashed, updates omit a column, and the rows exceed the buffer pool and the S3 cache. S3 requests fail, stall, lose their response or
are truncated. A directory store is replaced by an empty directory, as by an unmount. Nodes are killed, paused, added and drained meanwhile.
Node 4 is a gateway-only node that gets no fault, so its snapshots must be readable again after each one (P1 to P7, P30, P31, P36, P37, P126).
"""

import argparse
import http.client
import random
import shutil
import signal
import sys
import time
from collections.abc import Iterable
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))
from cluster import encode_heartbeat, encode_transaction, get_micros, require, run_main
from fault_cluster import (DIGEST_QUERY, FaultCluster, HistoryChecker, ModelSource, S3RequestHandler, create_fault_cluster, log_event,
                           poll_until, start_thread)
from pgwire import Connection, SqlError

GATEWAY_ID = 4
REQUEST_FAULTS = ("unavailable", "forbidden", "reset", "lost_response", "truncated", "delayed", "stalled", "late")
NODE_FAULTS = ("none", "kill", "kill", "pause", "wipe", "kill_all", "resize", "alter_key", "serving_replicas", "silence")
CREATE_ITEM = ("CREATE TABLE item (id bigint, name text, amount bigint NOT NULL, sequence bigint NOT NULL, padding text, "
               "PRIMARY KEY (name, id))")
CURSOR_QUERY = "SELECT _source, id, amount, repeat(name, 50) FROM item WHERE id % 8 = 0"
PADDING_QUERY = DIGEST_QUERY.replace("GROUP BY", "WHERE split_part(padding, ':', 1) = id::text GROUP BY")


class RandomFaultHandler(S3RequestHandler):
    """server.fault is None, or the probability of a fault and the kinds to choose from."""

    def forward_request(self) -> None:
        body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
        setting = self.server.fault
        fault = random.choice(setting[1]) if setting and random.random() < setting[0] else None
        self.server.fault_count += fault is not None
        self.close_connection = fault in ("reset", "lost_response", "truncated", "late")
        if fault == "reset":
            return
        if fault in ("unavailable", "forbidden", "late"):
            status, code = (403, "AccessDenied") if fault == "forbidden" else (503, "ServiceUnavailable")
            self.send_content(status, [], f"<Error><Code>{code}</Code><Message>injected</Message></Error>".encode())
            if fault != "late":
                return
        time.sleep({"delayed": 2, "late": 20}.get(fault, 0) * random.random())
        while fault == "stalled" and self.server.fault:
            time.sleep(0.1)
        connection = http.client.HTTPConnection("127.0.0.1", self.server.target_port, timeout=30)
        connection.request(self.command, self.path, body or None, {name: value for name, value in self.headers.items() if name.lower() != "expect"})
        response = connection.getresponse()
        content = response.read()
        connection.close()
        if fault not in ("lost_response", "late"):
            self.send_content(response.status, response.getheaders(), content, fault == "truncated")

    def send_content(self, status: int, headers: list[tuple[str, str]], content: bytes, is_truncated: bool = False) -> None:
        self.send_response_only(status)
        content_length = str(len(content))
        for name, value in headers:
            if name.lower() == "content-length":
                content_length = value
            elif name.lower() not in ("transfer-encoding", "connection"):
                self.send_header(name, value)
        self.send_header("Content-Length", content_length)
        self.end_headers()
        if self.command != "HEAD":
            self.wfile.write(content[:len(content) // 2] if is_truncated else content)

    do_GET = do_HEAD = do_PUT = do_POST = do_DELETE = forward_request


class PartialUpdateSource(ModelSource):
    padding_bytes = 500

    def generate_transaction(self, written_ids: Iterable[int], deleted_ids: Iterable[int] = ()) -> bytes:
        sequence, changes = len(self.log) + 1, []
        for row_id in deleted_ids:
            if row_id in self.amounts:
                self.amount_sum -= self.amounts.pop(row_id)
                changes.append({"op": "delete", "table": "item", "key": {"id": row_id, "name": f"n{row_id}"}})
        for row_id in written_ids:
            row = {"id": row_id, "name": f"n{row_id}", "amount": self.random.getrandbits(40), "sequence": sequence}
            if row_id not in self.amounts:
                row["padding"] = f"{row_id}:{self.random.randbytes(self.padding_bytes // 2).hex()}"
            changes.append({"op": "update" if row_id in self.amounts else "insert", "table": "item", "row": row})
            self.amount_sum += row["amount"] - self.amounts.get(row_id, 0)
            self.amounts[row_id] = row["amount"]
        self.digests.append((len(self.amounts), self.amount_sum, sequence))
        self.timestamps.append(self.advance_clock())
        self.log.append(b"")
        return encode_transaction(sequence, self.clock, changes) + encode_heartbeat(self.clock)


class Run:
    def __init__(self, cluster: FaultCluster, options: argparse.Namespace) -> None:
        self.cluster, self.options, self.random = cluster, options, random.Random(options.seed)
        self.node_ids = [1, 2, 3]
        self.transactions: list[tuple[Connection, int]] = []
        self.violations: list[str] = []
        self.cursor_rows: dict[Connection, list] = {}
        self.key_type = "text"

    def record_violation(self, message: str) -> None:
        self.violations.append(message)
        log_event("VIOLATION " + message)

    def open_transaction(self) -> None:
        connection = Connection(self.cluster.get_port(GATEWAY_ID, 0), "-c statement_timeout=60s", 90)
        try:
            connection.execute("BEGIN ISOLATION LEVEL REPEATABLE READ")
            snapshot = connection.execute(DIGEST_QUERY).get_snapshot()
            connection.execute("DECLARE held CURSOR FOR " + CURSOR_QUERY)
            self.cursor_rows[connection] = connection.execute(f"FETCH {random.choice((1, 5000))} held").rows
            self.transactions.append((connection, snapshot))
        except SqlError as error:
            log_event(f"cannot open a transaction: {error}")
            connection.close()

    def check_transactions(self) -> None:
        for connection, snapshot in list(self.transactions):
            is_kept = self.random.random() < 0.7
            try:
                result = connection.execute(DIGEST_QUERY if is_kept else PADDING_QUERY)
                require(result.get_snapshot() == snapshot and not self.cluster.find_mismatch(result), str(self.cluster.find_mismatch(result)))
                if not is_kept:
                    rows = self.cursor_rows.pop(connection) + connection.execute("FETCH ALL held").rows
                    require(sorted(rows) == sorted(connection.execute(CURSOR_QUERY).rows), "the cursor differs from a scan at its snapshot")
            except (SqlError, AssertionError) as error:
                self.record_violation(f"transaction of age={(get_micros() - snapshot) // 1_000_000}s: {error}")
                is_kept = False
            if not is_kept:
                connection.close()
                self.transactions.remove((connection, snapshot))

    def hold_store_fault(self, seconds: float) -> None:
        if self.cluster.s3_proxies:
            setting = self.random.choice((0.3, 0.7, 1)), self.random.sample(REQUEST_FAULTS, self.random.choice((1, 1, 4)))
            node_ids = self.random.sample(self.node_ids, self.random.choice((1, 2, len(self.node_ids))))
            log_event(f"store fault {setting} {node_ids=} {seconds=}")
            for node_id in node_ids:
                self.cluster.s3_proxies[node_id].fault = setting
            time.sleep(seconds)
            for node_id in node_ids:
                self.cluster.s3_proxies[node_id].fault = None
        else:
            log_event(f"store unmounted {seconds=}")
            self.link_store("mount_point")
            time.sleep(seconds)
            self.link_store("volume")

    def link_store(self, name: str) -> None:
        (self.cluster.directory / name).mkdir(exist_ok=True)
        link = self.cluster.directory / "objects.next"
        link.symlink_to(name)
        link.replace(self.cluster.object_directory)

    def inject_node_fault(self, fault: str) -> None:
        cluster, node_id = self.cluster, self.random.choice(self.node_ids)
        log_event(f"{fault=} {node_id=}")
        if fault in ("kill", "wipe", "kill_all"):
            node_ids = self.node_ids if fault == "kill_all" else [node_id]
            cluster.kill_nodes(*node_ids)
            if fault == "wipe":
                cluster.wipe_nodes(node_id)
            cluster.start_nodes(*node_ids)
        elif fault == "pause":
            cluster.processes[node_id].send_signal(signal.SIGSTOP)
            time.sleep(self.random.uniform(1, 12))
            cluster.processes[node_id].send_signal(signal.SIGCONT)
        elif fault == "resize" and len(self.node_ids) == 3 and max(cluster.processes) < 8:
            self.node_ids.append(max(cluster.processes) + 1)
            cluster.start_nodes(self.node_ids[-1])
        elif fault == "resize" and len(self.node_ids) > 3 and cluster.run_admin(GATEWAY_ID, "drain", str(node_id)):
            self.node_ids.remove(node_id)
            cluster.kill_nodes(node_id)
            cluster.wipe_nodes(node_id)
        elif fault == "serving_replicas":
            cluster.run_admin(GATEWAY_ID, "serving-replicas", str(self.random.randint(1, 3)))
        elif fault == "silence":
            source = cluster.sources["second"]
            source.stop_stream()
            time.sleep(10)
            self.open_transaction()
            self.inject_node_fault(self.random.choice(("kill", "kill_all")))
            time.sleep(10)
            source.start_stream(self.options.changes, 0.02)
        elif fault == "alter_key":
            self.key_type = "citext" if self.key_type == "text" else "text"
            log_event(cluster.describe_query(GATEWAY_ID, f"ALTER TABLE item ALTER COLUMN name TYPE {self.key_type}"))

    def has_recovered(self, timestamp: int) -> bool:
        for node_id in self.node_ids:
            if self.cluster.processes[node_id].poll() is not None:
                log_event(f"{node_id=} exited: {(self.cluster.directory / f'node-{node_id}.log').read_text()[-250:]}")
                self.cluster.start_nodes(node_id)
        for source in self.cluster.sources.values():
            require(source.ingest.process.poll() is None, f"the sender of {source.name} exited: {source.ingest.get_stderr()}")
        return (self.cluster.is_ready(*self.node_ids) and all(source.ingest.watermark > timestamp for source in self.cluster.sources.values())
                and not self.cluster.execute_sql(GATEWAY_ID, "SELECT 1 FROM system.sources WHERE error IS NOT NULL").rows)

    def run_history(self) -> str:
        cluster, options = self.cluster, self.options
        cluster.memory, cluster.cache_size = "1g", options.cache_size
        if options.s3:
            cluster.enable_s3(8)
            for proxy in cluster.s3_proxies.values():
                proxy.RequestHandlerClass = RandomFaultHandler
        else:
            self.link_store("volume")
        cluster.extra_config = ["gateway_only = true"]
        cluster.start_nodes(GATEWAY_ID)
        cluster.extra_config = [f"checkpoint_interval_seconds = {options.checkpoint_interval}", 'log_budget = "512m"']
        cluster.start_nodes(*self.node_ids)
        cluster.wait_until_ready(*cluster.processes)
        cluster.execute_sql(1, CREATE_ITEM, "CREATE SOURCE first", "CREATE SOURCE second")
        for name in ("first", "second"):
            source = cluster.sources[name] = PartialUpdateSource(cluster, name)
            source.padding_bytes = options.padding_bytes
            source.insert_rows(options.rows)
            source.start_stream(options.changes, 0.02)
        checker = HistoryChecker(cluster, [1, GATEWAY_ID], 0.3)
        deadline = time.monotonic() + options.seconds
        while time.monotonic() < deadline:
            self.open_transaction()
            if not options.control:
                thread = start_thread(self.hold_store_fault, self.random.choice((1, 5, 12, 25)))
                time.sleep(self.random.uniform(0, 5))
                start_thread(self.open_transaction)
                self.inject_node_fault(self.random.choice(options.faults.split(",")))
                thread.join()
            timestamp = get_micros()
            require(poll_until(lambda: self.has_recovered(timestamp), 120), f"no recovery in 120 s: {cluster.describe_sources(GATEWAY_ID)}")
            log_event(f"recovered after {(get_micros() - timestamp) // 1_000_000} s")
            self.check_transactions()
        for node_id in self.node_ids:
            mismatch = cluster.find_mismatch(cluster.query_at(node_id, get_micros(), PADDING_QUERY))
            require(not mismatch, f"wrong result on {node_id=}: {mismatch}")
        anomalies = cluster.execute_sql(GATEWAY_ID, "SELECT name, anomaly_count FROM system.sources WHERE anomaly_count > 0").rows
        require(not anomalies and not self.violations, f"{anomalies=} violations={self.violations[:2]}")
        return checker.require_valid_history()


def main() -> tuple[bool, str]:
    parser = argparse.ArgumentParser(description=__doc__)
    for name, default in dict(seed=1, seconds=90, rows=250_000, changes=30, padding_bytes=500, checkpoint_interval=5, cache_size="128m",
                              faults=",".join(NODE_FAULTS)).items():
        parser.add_argument("--" + name.replace("_", "-"), type=type(default), default=default)
    parser.add_argument("--s3", action="store_true")
    parser.add_argument("--log-directory", type=Path, help="receives the nodes' logs")
    parser.add_argument("--control", action="store_true", help="inject no fault")
    options = parser.parse_args()
    with create_fault_cluster(options.seed) as cluster:
        log_event(f"directory={cluster.directory} base_port={cluster.base_port}")
        try:
            return True, f"seed={options.seed} {Run(cluster, options).run_history()}"
        finally:
            for path in cluster.directory.glob("node-*.log") if options.log_directory else ():
                options.log_directory.mkdir(parents=True, exist_ok=True)
                shutil.copy(path, options.log_directory)


if __name__ == "__main__":
    run_main("store_fault_history", main)
