#!/usr/bin/env python3
"""After the node of a Trino query's pin has ended, a later split reads a view that was replaced since the earlier splits.

The query subtracts two scans of one view, so it must return 0 or fail. A proxy delays the second split.
--case killed: the source is live, and the pin's node has been dead for 35 s. --case restarted: the source is silent, and that node has restarted.
--control leaves the node running.
"""

import argparse
import socket
import subprocess
import sys
import threading
import time
from contextlib import suppress
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))
from cluster import require, run_main
from fault_cluster import SQL_OFFSET, FaultCluster, create_fault_cluster, log_event, start_thread
from trino_support import create_trino_command

parser = argparse.ArgumentParser(description=__doc__)
parser.add_argument("--case", choices=("killed", "restarted"), default="killed")
parser.add_argument("--control", action="store_true")
OPTIONS = parser.parse_args()
QUERY = "SELECT (SELECT count(id) FROM mirror.public.selected_item) - (SELECT count(amount) FROM mirror.public.selected_item)"


class SplitProxy:
    """Sends the connections up to the pin's to node 1 and later ones to node 2, and delays the second COPY until is_released is set."""

    def __init__(self, cluster: FaultCluster) -> None:
        self.cluster, self.node_id, self.first_copy = cluster, 1, threading.Semaphore()
        self.is_delaying, self.is_released = threading.Event(), threading.Event()
        self.port = cluster.base_port + 60
        self.listener = cluster.exit_stack.enter_context(socket.create_server(("127.0.0.1", self.port)))
        start_thread(self.accept_connections)

    def accept_connections(self) -> None:
        with suppress(OSError):
            while True:
                client, _ = self.listener.accept()
                server = socket.create_connection(("127.0.0.1", self.cluster.get_port(self.node_id, SQL_OFFSET)))
                start_thread(self.copy_bytes, client, server)
                start_thread(self.copy_bytes, server, client)

    def copy_bytes(self, reader: socket.socket, writer: socket.socket) -> None:
        with suppress(OSError):
            while data := reader.recv(1 << 16):
                if b"REPEATABLE READ" in data:
                    self.node_id = 2
                if b"COPY (" in data and not self.first_copy.acquire(blocking=False):
                    self.is_delaying.set()
                    self.is_released.wait()
                writer.sendall(data)
        with suppress(OSError):
            writer.shutdown(socket.SHUT_RDWR)


def main() -> tuple[bool, str]:
    with create_fault_cluster() as cluster:
        trino_command = create_trino_command(cluster.directory)
        source, = cluster.start_cluster()
        source.insert_rows(5000)
        if OPTIONS.case == "killed":
            source.start_stream(0, 0.05)
        cluster.execute_sql(1, "CREATE VIEW selected_item AS SELECT id, amount FROM item")
        proxy = SplitProxy(cluster)
        trino = subprocess.Popen([*trino_command, f"127.0.0.1:{proxy.port}", QUERY], stdout=subprocess.PIPE, stderr=subprocess.DEVNULL, text=True)
        cluster.exit_stack.callback(lambda: (trino.kill(), trino.wait()))
        require(proxy.is_delaying.wait(240), "Trino has not started its second split")
        time.sleep(5)
        if not OPTIONS.control:
            cluster.kill_nodes(1)
            if OPTIONS.case == "restarted":
                cluster.start_nodes(1)
                cluster.wait_until_ready(1)
        time.sleep(35 if OPTIONS.case == "killed" else 2)
        cluster.execute_sql(2, "CREATE OR REPLACE VIEW selected_item AS SELECT id, amount FROM item WHERE id < 1000")
        proxy.is_released.set()
        result = trino.communicate(timeout=120)[0].rpartition("result: ")[2].strip()
        log_event(f"{result=}")
        if result == "0" or result.startswith("error: "):
            return True, f"{result=}"
        require(result, "Trino has printed no result")
        return False, f"one Trino query read two definitions of a view: difference={result}"


run_main("trino_reads_replaced_view_after_pin_loss", main)
