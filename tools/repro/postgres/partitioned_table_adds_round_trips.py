#!/usr/bin/env python3
"""A source with one partitioned table and a round trip of 12 ms misses max_staleness = 50ms at 100 commits a second.

Release 0.3.0 answers. The control's table is not partitioned, and has the same round trip.
"""

import queue
import socket
import statistics
import threading
import time
from contextlib import suppress

from case_runner import Context, run_cases
from cluster import find_base_port, get_micros, require
from pgwire import SqlError
from postgres_source import repeat_action

ROUND_TRIP_SECONDS = 0.012
QUERY_COUNT = 200


def receive_chunks(source: socket.socket, chunks: queue.Queue[tuple[float, bytes]]) -> None:
    with suppress(OSError):
        while data := source.recv(65536):
            chunks.put((time.monotonic() + ROUND_TRIP_SECONDS / 2, data))
    chunks.put((0, b""))


def send_chunks(target: socket.socket, chunks: queue.Queue[tuple[float, bytes]]) -> None:
    target.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    with suppress(OSError):
        while (chunk := chunks.get())[1]:
            time.sleep(max(0.0, chunk[0] - time.monotonic()))
            target.sendall(chunk[1])
        target.shutdown(socket.SHUT_WR)


def accept_connections(listener: socket.socket, server_port: int) -> None:
    with suppress(OSError):
        while True:
            client, _ = listener.accept()
            server = socket.create_connection(("127.0.0.1", server_port))
            for source, target in ((client, server), (server, client)):
                chunks: queue.Queue[tuple[float, bytes]] = queue.Queue()
                threading.Thread(target=receive_chunks, args=(source, chunks), daemon=True).start()
                threading.Thread(target=send_chunks, args=(target, chunks), daemon=True).start()


def check_remote_server(context: Context, is_control: bool) -> None:
    partitioning = "" if is_control else " PARTITION BY RANGE (id); CREATE TABLE p1 PARTITION OF t FOR VALUES FROM (0) TO (10)"
    database = context.create_database("CREATE TABLE t (id int PRIMARY KEY, n int)" + partitioning,
                                       "INSERT INTO t VALUES (1, 1)", publication="TABLE control, t")
    proxy_port = find_base_port()
    listener = context.cleanup.enter_context(socket.create_server(("127.0.0.1", proxy_port)))
    threading.Thread(target=accept_connections, args=(listener, context.server.port), daemon=True).start()
    context.cluster.execute(f"CREATE SOURCE {database.name} FROM POSTGRES "
                            f"'postgresql://livemirror@127.0.0.1:{proxy_port}/{database.name}' PUBLICATION 'mirror'")
    context.compare_rows()
    refused_count, lags_micros = 0, []
    with (database.open_connection() as writer, context.cluster.connect() as reader,
          repeat_action(lambda: writer.execute("UPDATE t SET n = n + 1"), 0.01)):
        time.sleep(4)
        for _ in range(QUERY_COUNT):
            lags_micros.append(get_micros() - reader.execute("SELECT n FROM t").get_snapshot())
            try:
                reader.execute("SELECT /*+ max_staleness(50ms) */ n FROM t")
            except SqlError as error:
                require(error.sqlstate == "72000", f"expected SQLSTATE 72000: error={error}")
                refused_count += 1
            time.sleep(0.023)
    summary = f"refused_count={refused_count} of {QUERY_COUNT}, median_lag_ms={statistics.median(lags_micros) / 1000:.0f}"
    context.notes.append(summary)
    require(refused_count < QUERY_COUNT / 4, summary)


run_cases("partitioned_table_adds_round_trips", check_remote_server)
