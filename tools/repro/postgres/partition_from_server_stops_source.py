#!/usr/bin/env python3
"""Network faults between the mirror and a healthy PostgreSQL server, through a proxy.

leader_cut_off: only the connector's node cannot reach the server. No other node takes over, so all snapshots stand still.
silent_connections: the open connections go silent, as after a failover behind one address. The connector waits 60 s.
silent_slot_creation: the same while RELOAD waits for its new slot. The connector never retries.

The control closes the open connections once instead.
"""

import os
import socket
import threading
import time
from contextlib import suppress
from pathlib import Path

from case_runner import Context, run_cases
from cluster import find_base_port, require, wait_until


def find_client_pid(client_port: int, pids: list[int]) -> int | None:
    """Return the process among pids that owns the TCP socket with the local port client_port."""
    lines = [line.split() for name in ("tcp", "tcp6") for line in Path("/proc/net", name).read_text().splitlines()[1:]]
    links = {f"socket:[{fields[9]}]" for fields in lines if int(fields[1].rpartition(":")[2], 16) == client_port}
    for pid in pids:
        for descriptor in Path(f"/proc/{pid}/fd").iterdir():
            with suppress(OSError):
                if os.readlink(descriptor) in links:
                    return pid
    return None


class ServerProxy:
    """Forwards the nodes' connections to one server."""

    def __init__(self, server_port: int, node_pids: list[int]) -> None:
        self.server_port, self.node_pids = server_port, node_pids
        self.port = find_base_port()
        self.listener = socket.create_server(("127.0.0.1", self.port))
        self.connections: list[tuple[socket.socket, socket.socket]] = []
        self.silent_clients: set[socket.socket] = set()
        self.last_client_pid: int | None = None
        self.last_connection_time = time.monotonic()
        self.refused_pid: int | None = None
        threading.Thread(target=self.accept_connections, daemon=True).start()

    def accept_connections(self) -> None:
        with suppress(OSError):
            while True:
                client, (_, client_port) = self.listener.accept()
                pid = find_client_pid(client_port, self.node_pids)
                if pid is not None and pid == self.refused_pid:
                    client.close()
                    continue
                self.last_client_pid, self.last_connection_time = pid, time.monotonic()
                server = socket.create_connection(("127.0.0.1", self.server_port))
                self.connections.append((client, server))
                for reader, writer in (client, server), (server, client):
                    writer.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                    threading.Thread(target=self.copy_bytes, args=(client, reader, writer), daemon=True).start()

    def copy_bytes(self, client: socket.socket, reader: socket.socket, writer: socket.socket) -> None:
        with suppress(OSError):
            while data := reader.recv(1 << 16):
                writer.sendall(data)
        if client not in self.silent_clients:
            with suppress(OSError):
                writer.shutdown(socket.SHUT_RDWR)

    def break_connections(self, is_silent: bool) -> None:
        """Close the server's side of each open connection. If is_silent, the client is not told."""
        for client, server in list(self.connections):
            if is_silent:
                self.silent_clients.add(client)
            with suppress(OSError):
                server.shutdown(socket.SHUT_RDWR)

    def stop_proxy(self) -> None:
        self.listener.shutdown(socket.SHUT_RDWR)
        self.listener.close()
        for client, server in self.connections:
            for endpoint in client, server:
                with suppress(OSError):
                    endpoint.shutdown(socket.SHUT_RDWR)


def mirror_through_proxy(context: Context) -> ServerProxy:
    server = context.use_private_server()
    database = context.create_database("CREATE TABLE t (id int PRIMARY KEY)", "INSERT INTO t VALUES (1)")
    proxy = ServerProxy(server.port, [node["pid"] for node in context.cluster.nodes])
    context.cleanup.callback(proxy.stop_proxy)
    url = database.format_url().replace(f":{server.port}/", f":{proxy.port}/")
    context.cluster.execute(f"CREATE SOURCE {database.name} FROM POSTGRES '{url}' PUBLICATION 'mirror'")
    context.compare_rows()
    wait_until(lambda: time.monotonic() - proxy.last_connection_time > 8, "the new source's leader has stopped moving")
    return proxy


def require_progress(context: Context, timeout: float) -> None:
    context.execute_sql("INSERT INTO t VALUES (2)")
    context.compare_rows(timeout=timeout)


def check_leader_cut_off(context: Context, is_control: bool) -> None:
    proxy = mirror_through_proxy(context)
    require(proxy.last_client_pid, "no node owns the last connection to the proxy")
    proxy.refused_pid = None if is_control else proxy.last_client_pid
    proxy.break_connections(is_silent=False)
    require_progress(context, 30)


def check_silent_connections(context: Context, is_control: bool) -> None:
    mirror_through_proxy(context).break_connections(is_silent=not is_control)
    require_progress(context, 20)


def check_silent_slot_creation(context: Context, is_control: bool) -> None:
    proxy = mirror_through_proxy(context)
    with context.source.open_connection() as writer:
        writer.execute("BEGIN; INSERT INTO control VALUES (1)")
        context.cluster.execute(f"ALTER SOURCE {context.source.name} RELOAD")
        wait_until(lambda: context.execute_sql("SELECT 1 FROM pg_stat_activity WHERE wait_event = 'transactionid'"),
                   "the new slot waits for the open transaction")
        proxy.break_connections(is_silent=not is_control)
        writer.execute("ROLLBACK")
    require_progress(context, 75)


run_cases("partition_from_server_stops_source", check_leader_cut_off, check_silent_connections, check_silent_slot_creation)
