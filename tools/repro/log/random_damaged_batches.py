#!/usr/bin/env python3
"""Changes the batches on their way to each member, while nodes are killed, paused and partitioned.

A proxy hides the sender's checksums and changes one letter of a value. Every acknowledged row must exist, and keep the first value that any
node has returned. --bit-flips keeps the checksums and inverts random bits in both directions, so no value may change. --control changes nothing.
"""

import argparse
import random
import signal
import socket
import sys
import time
from contextlib import suppress
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))

from batch_bytes import replace_last_value
from cluster import encode_heartbeat, encode_transaction, get_micros, require, run_main, wait_until
from fault_cluster import INGEST_OFFSET, FaultCluster, create_fault_cluster, create_insert, log_event, start_thread
from pgwire import SqlError

parser = argparse.ArgumentParser(description=__doc__)
parser.add_argument("--seed", type=int, default=1)
parser.add_argument("--seconds", type=int, default=70)
parser.add_argument("--probability", type=float, default=0.03)
parser.add_argument("--bit-flips", action="store_true")
parser.add_argument("--control", action="store_true")
OPTIONS = parser.parse_args()
SENT_TEXT, PROXY_HOST, NODE_IDS = "parcel-kxqz", "127.0.0.2", (1, 2, 3)


class DamagingProxy:
    def __init__(self, port: int) -> None:
        self.port, self.damage_count = port, 0
        self.listener = socket.create_server((PROXY_HOST, port))
        start_thread(self.accept_connections)

    def accept_connections(self) -> None:
        while True:
            client, _ = self.listener.accept()
            try:
                server = socket.create_connection(("127.0.0.1", self.port))
            except OSError:
                client.close()
                continue
            start_thread(self.copy_bytes, client, server)
            start_thread(self.copy_bytes, server, client)

    def damage_bytes(self, data: bytes) -> bytes:
        if not OPTIONS.bit_flips:
            data = data.replace(b"acceptsChecksums", b"ignoresChecksums")
        if OPTIONS.control or random.random() > OPTIONS.probability:
            return data
        if OPTIONS.bit_flips:
            index = random.randrange(len(data))
            damaged = data[:index] + bytes([data[index] ^ 1 << random.randrange(8)]) + data[index + 1:]
        else:
            damaged = replace_last_value(data, SENT_TEXT.encode(), (SENT_TEXT[:-1] + random.choice("xy")).encode(), 1)
        self.damage_count += damaged != data
        return damaged

    def copy_bytes(self, reader: socket.socket, writer: socket.socket) -> None:
        with suppress(OSError):
            writer.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            while data := reader.recv(1 << 18):
                writer.sendall(self.damage_bytes(data))
        with suppress(OSError):
            writer.shutdown(socket.SHUT_RDWR)
        reader.close()


class History:
    def __init__(self, cluster: FaultCluster) -> None:
        self.cluster, self.ingest = cluster, cluster.open_ingest("shard")
        self.timestamps: list[int] = []
        self.contents: dict[str | None, str | None] = {}
        self.violations: list[str] = []
        self.is_running, self.answer_count = True, 0

    def send_transactions(self) -> None:
        while self.is_running and not self.cluster.is_stopped:
            self.timestamps.append(timestamp := get_micros())
            sequence = len(self.timestamps)
            self.ingest.send(encode_transaction(sequence, timestamp, [create_insert("note", id=sequence, content=SENT_TEXT)])
                             + encode_heartbeat(timestamp))
            time.sleep(0.015)

    def check_answer(self, node_id: int, timestamp: int) -> bool:
        result = self.cluster.query_at(node_id, timestamp, "SELECT id, content FROM note ORDER BY id")
        snapshot = result.get_snapshot()
        expected_ids = [str(index + 1) for index, committed in enumerate(list(self.timestamps)) if committed <= snapshot]
        if [row[0] for row in result.rows] != expected_ids:
            self.violations.append(f"{node_id=} has row_count={len(result.rows)}, expected {len(expected_ids)}")
        for row_id, content in result.rows:
            if self.contents.setdefault(row_id, SENT_TEXT if OPTIONS.bit_flips else content) != content:
                self.violations.append(f"{node_id=} {row_id=} has {content=}, expected {self.contents[row_id]}")
        self.answer_count += 1
        return True

    def check_answers(self, node_id: int) -> None:
        while self.is_running and not self.cluster.is_stopped:
            time.sleep(0.2)
            with suppress(OSError, SqlError):
                self.check_answer(node_id, self.timestamps[0])


def inject_fault(cluster: FaultCluster, generator: random.Random) -> None:
    fault, node_id = generator.choice(["kill", "kill-all", "pause", "pause", "partition", "partition", "wipe"]), generator.choice(NODE_IDS)
    log_event(f"{fault=} {node_id=} {cluster.describe_sources(1)}")
    if fault == "pause":
        cluster.processes[node_id].send_signal(signal.SIGSTOP)
        time.sleep(generator.uniform(0.1, 3))
        cluster.processes[node_id].send_signal(signal.SIGCONT)
    elif fault == "partition":
        cluster.blocked_links.update(link for link in cluster.peer_proxy_ports if node_id in link and generator.random() < 0.8)
        time.sleep(generator.uniform(0.1, 3))
        cluster.blocked_links.clear()
    else:
        node_ids = NODE_IDS if fault == "kill-all" else (node_id,)
        cluster.kill_nodes(*node_ids)
        if fault == "wipe":
            cluster.wipe_nodes(node_id)
        cluster.start_nodes(*node_ids)
    cluster.wait_until_ready(*NODE_IDS)


def main() -> tuple[bool, str]:
    with create_fault_cluster() as cluster:
        cluster.memory, cluster.extra_config = "1g", [f'advertised_host = "{PROXY_HOST}"', "checkpoint_interval_seconds = 3"]
        cluster.enable_peer_proxies(3)
        proxies = [DamagingProxy(cluster.get_port(node_id, INGEST_OFFSET)) for node_id in NODE_IDS]
        cluster.start_nodes(*NODE_IDS)
        cluster.wait_until_ready(*NODE_IDS)
        cluster.execute_sql(1, "CREATE TABLE note (id bigint PRIMARY KEY, content text)", "CREATE SOURCE shard")
        history, generator = History(cluster), random.Random(OPTIONS.seed)
        sender_thread = start_thread(history.send_transactions)
        for node_id in NODE_IDS:
            start_thread(history.check_answers, node_id)
        deadline = time.monotonic() + OPTIONS.seconds
        while time.monotonic() < deadline and not history.violations:
            time.sleep(1)
            sequence = len(history.timestamps)
            wait_until(lambda: history.ingest.saved_sequence >= sequence or history.ingest.process.poll() is not None, f"{sequence=} is saved")
            require(history.ingest.process.poll() is None, f"the sender exited: {history.ingest.get_stderr()}")
            inject_fault(cluster, generator)
        history.is_running = False
        sender_thread.join(60)
        for node_id in NODE_IDS:
            wait_until(lambda: history.check_answer(node_id, history.timestamps[-1]), f"{node_id=} has all rows")
        warning_count = sum(path.read_text().count("other bytes for a batch") for path in cluster.directory.glob("node-*.log"))
        require(warning_count == 0 or not (OPTIONS.control or OPTIONS.bit_flips), f"equal batches caused {warning_count=}")
        return not history.violations, (f"{history.violations[:2]} answer_count={history.answer_count} {warning_count=} "
                                        f"damage_count={sum(proxy.damage_count for proxy in proxies)} "
                                        f"changed_row_count={sum(content != SENT_TEXT for content in history.contents.values())}")


run_main("random_damaged_batches", main)
