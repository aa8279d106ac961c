#!/usr/bin/env python3
"""The console's banner names the real cause of a source's lag, and becomes healthy when that cause ends. Needs chromium.

--case network delays the sender's batches by 2 s. The other cases stall S3's puts: with --case replay new rows fill the write
buffer, and with --case admission updates of 100 rows fill the log. --control injects no fault, and requires a healthy banner.
"""

import argparse
import queue
import re
import socket
import sys
import threading
import time
from collections.abc import Callable
from contextlib import suppress
from functools import partial
from pathlib import Path

from procedures import IS_CONTROL

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "stress"))

from balanced_console import Browser
from cluster import Ingest, require, run_main, wait_until
from fault_cluster import HTTP_OFFSET, INGEST_OFFSET, FaultCluster, S3RequestHandler, create_fault_cluster, poll_until, start_thread
from stress_support import BulkSender, start_document_cluster

HEALTHY_TEXT, STORE_ERROR = "Every active source is within", "the object store has not answered"
FaultSwitch = Callable[[bool], None]


class DelayProxy:
    """Forwards a port of 127.0.0.2 to that of 127.0.0.1, and delays the client's bytes by delay_seconds."""

    def __init__(self, port: int) -> None:
        self.delay_seconds = 0.0
        start_thread(self.accept_connections, socket.create_server(("127.0.0.2", port)), port)

    def accept_connections(self, listener: socket.socket, port: int) -> None:
        while True:
            client, _ = listener.accept()
            with suppress(OSError):
                server = socket.create_connection(("127.0.0.1", port))
                for reader, writer in ((client, server), (server, client)):
                    chunks: queue.SimpleQueue[tuple[float, bytes]] = queue.SimpleQueue()
                    start_thread(self.read_chunks, reader, chunks, reader is client)
                    start_thread(self.write_chunks, writer, chunks)

    def read_chunks(self, reader: socket.socket, chunks: queue.SimpleQueue[tuple[float, bytes]], is_delayed: bool) -> None:
        with suppress(OSError):
            while data := reader.recv(1 << 18):
                chunks.put((time.monotonic() + self.delay_seconds * is_delayed, data))
        chunks.put((0, b""))

    def write_chunks(self, writer: socket.socket, chunks: queue.SimpleQueue[tuple[float, bytes]]) -> None:
        with suppress(OSError):
            writer.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            while (chunk := chunks.get())[1]:
                time.sleep(max(0, chunk[0] - time.monotonic()))
                writer.sendall(chunk[1])
            writer.shutdown(socket.SHUT_RDWR)


def prepare_network_fault(cluster: FaultCluster) -> FaultSwitch:
    port = cluster.get_port(1, INGEST_OFFSET)
    proxy = DelayProxy(port)
    source, = cluster.start_cluster(node_count=1)
    source.ingest.kill()
    source.ingest = Ingest(f"127.0.0.2:{port}", source.name)
    cluster.ingests.append(source.ingest)
    source.insert_rows(10, 10)
    source.start_stream(5)
    return lambda is_active: setattr(proxy, "delay_seconds", 2.0 * is_active)


def prepare_store_fault(cluster: FaultCluster, key_count: int) -> FaultSwitch:
    is_available = threading.Event()
    is_available.set()

    class StallingHandler(S3RequestHandler):
        def do_PUT(self) -> None:
            is_available.wait()
            self.forward_request()

    cluster.extra_config = ['log_budget = "512m"']
    cluster.enable_s3(1)
    cluster.s3_proxies[1].RequestHandlerClass = StallingHandler
    start_document_cluster(cluster, 1, node_count=1)
    senders = [BulkSender(cluster, 1, row_bytes=1, transaction_row_count=1, transaction_count=0)]

    def switch_fault(is_active: bool) -> None:
        if is_active:
            is_available.clear()
            senders[0].process.kill()
            senders.append(BulkSender(cluster, 1, row_bytes=10_000, transaction_row_count=100, key_count=key_count))
        else:
            senders[1].stop_inserts()
            is_available.set()

    return switch_fault


CASES = {
    "network": (prepare_network_fault, "its batches are slow to reach the nodes"),
    "admission": (partial(prepare_store_fault, key_count=100), f"its batches wait for room|{STORE_ERROR}"),
    "replay": (partial(prepare_store_fault, key_count=0), f"replay is behind the saved log|{STORE_ERROR}"),
}


def main() -> tuple[bool, str]:
    parser = argparse.ArgumentParser()
    parser.add_argument("--case", choices=CASES, default="network")
    stage = parser.parse_known_args()[0].case
    prepare_fault, cause_pattern = CASES[stage]
    with create_fault_cluster() as cluster:
        cluster.memory = "1g"
        switch_fault = prepare_fault(cluster)
        browser = Browser(cluster, f"http://127.0.0.1:{cluster.get_port(1, HTTP_OFFSET)}/")

        def read_page() -> str:
            """Return the source's cell "Lag by stage", which lists the longest first, and then the banner."""
            return str(browser.evaluate_script(
                "['#sources-table td:nth-child(3)', '#summary'].map((name) => document.querySelector(name)?.textContent).join(' | ')"))

        wait_until(lambda: HEALTHY_TEXT in read_page(), "the banner is healthy")
        if IS_CONTROL:
            return True, read_page()
        switch_fault(True)
        expected_pattern = rf"{stage} [\d.]+ (s|min)\b.* behind: .*({cause_pattern})"
        require(poll_until(lambda: re.match(expected_pattern, read_page()), 120), f"{expected_pattern=}, got {read_page()}")
        fault_text = read_page()
        switch_fault(False)
        require(poll_until(lambda: HEALTHY_TEXT in read_page(), 120), f"the fault has ended, but the page shows {read_page()}")
        return True, fault_text


run_main("console_names_lag_cause", main)
