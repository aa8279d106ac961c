#!/usr/bin/env python3
"""P6: the server's clock is 2 s ahead, and its replication stream is delayed by 2 s. A max_staleness of 1 s must refuse the queries.

The control leaves the clock alone. It needs faketime.
"""

import queue
import socket
import subprocess
import time
from contextlib import suppress

from case_runner import Context, run_cases
from cluster import require, wait_until
from fault_cluster import start_thread
from pgwire import SqlError
from postgres_source import WRONG, CaseFailure

DELAY_SECONDS = 2


def forward_bytes(source: socket.socket, target: socket.socket, state: dict[str, float], is_request: bool) -> None:
    """Delay the server's bytes by DELAY_SECONDS once the client has sent START_REPLICATION."""
    chunks: queue.Queue[tuple[float, bytes]] = queue.Queue()

    def send_chunks() -> None:
        with suppress(OSError):
            while (chunk := chunks.get())[1]:
                time.sleep(max(0.0, chunk[0] - time.monotonic()))
                target.sendall(chunk[1])
            target.shutdown(socket.SHUT_WR)

    start_thread(send_chunks)
    with suppress(OSError):
        while data := source.recv(65536):
            if is_request and b"START_REPLICATION" in data:
                state["delay"] = DELAY_SECONDS
            chunks.put((time.monotonic() + (0 if is_request else state["delay"]), data))
    chunks.put((0, b""))


def accept_connections(listener: socket.socket, server_port: int) -> None:
    with suppress(OSError):
        while True:
            client, _ = listener.accept()
            server, state = socket.create_connection(("127.0.0.1", server_port)), {"delay": 0.0}
            start_thread(forward_bytes, client, server, state, True)
            start_thread(forward_bytes, server, client, state, False)


def check_delayed_stream(context: Context, is_control: bool) -> None:
    library = subprocess.check_output(["faketime", "-f", "+0", "printenv", "LD_PRELOAD"], text=True).strip()
    context.use_private_server(LD_PRELOAD=library, FAKETIME=f"+{0 if is_control else DELAY_SECONDS}", FAKETIME_DONT_FAKE_MONOTONIC="1")
    database = context.create_database("CREATE TABLE t (id int PRIMARY KEY)", "CREATE PUBLICATION delayed FOR TABLE t")
    with socket.create_server(("127.0.0.1", 0)) as listener:
        start_thread(accept_connections, listener, database.server.port)
        url = database.format_url().replace(f":{database.server.port}/", f":{listener.getsockname()[1]}/")
        context.cluster.execute(f"CREATE SOURCE {database.name} FROM POSTGRES '{url}' PUBLICATION 'delayed'")
        wait_until(lambda: context.cluster.execute("SELECT count(*) FROM t"), "the table is loaded")
        time.sleep(3 * DELAY_SECONDS)
        with context.cluster.connect() as mirror:
            mirror.execute("SET max_staleness = '1s'")
            for row_id in range(1, 6):
                database.execute_sql(f"INSERT INTO t VALUES ({row_id})")
                time.sleep(1.5)
                try:
                    rows = mirror.execute(f"SELECT id FROM t WHERE id = {row_id}").rows
                except SqlError as error:
                    require(error.sqlstate == "72000", str(error))
                    continue
                if not rows:
                    raise CaseFailure(WRONG, f"max_staleness=1s answered without {row_id=}, which was committed 1.5 s earlier")


run_cases("fast_server_clock_hides_delay", check_delayed_stream)
