"""A FaultCluster whose clients use TLS and passwords if it has a security_directory."""

import base64
import hashlib
import hmac
import http.client
import os
import socket
import ssl
import struct
from contextlib import ExitStack, closing
from pathlib import Path

from procedures import get_http_address, run_command

from cluster import LAUNCHER, Ingest, create_temporary_directory, require
from fault_cluster import HTTP_OFFSET, INGEST_OFFSET, SQL_OFFSET, FaultCluster
from pgwire import Connection, Result, encode_message, read_message


def create_security_directory(exit_stack: ExitStack, launcher: str = LAUNCHER) -> Path:
    """Also exports the first password as LIVEMIRROR_PASSWORD."""
    directory = exit_stack.enter_context(create_temporary_directory()) / "security"
    status, output = run_command("security", "init", "--directory", directory, "--hosts", "127.0.0.1", launcher=launcher)
    require(status == 0, f"security init failed: {output}")
    os.environ["LIVEMIRROR_PASSWORD"] = next(directory.glob("*password*")).read_text().strip()
    return directory


class SecureConnection(Connection):
    """A connection with TLS and SCRAM-SHA-256."""

    def __init__(self, port: int, context: ssl.SSLContext, user: str, password: str, timeout: float = 30) -> None:
        with socket.create_connection(("127.0.0.1", port), timeout) as plain_socket:
            plain_socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            plain_socket.sendall(struct.pack("!ii", 8, 80877103))
            if plain_socket.recv(1) != b"S":
                raise ConnectionError(f"{port=} does not offer TLS")
            self.socket = context.wrap_socket(plain_socket, server_hostname="127.0.0.1")
        self.reader, self.parameters = self.socket.makefile("rb"), {}
        startup = f"user\0{user}\0database\0livemirror\0TimeZone\0UTC\0options\0-c statement_timeout=15s\0\0"
        self.exchange_authentication(b"", struct.pack("!i", 196608) + startup.encode())
        client_first = b"n=,r=" + base64.b64encode(os.urandom(18))
        server_first = self.exchange_authentication(
            b"p", b"SCRAM-SHA-256\0" + struct.pack("!i", len(client_first) + 3) + b"n,," + client_first)
        fields = dict(field.split(b"=", 1) for field in server_first.split(b","))
        salted_password = hashlib.pbkdf2_hmac("sha256", password.encode(), base64.b64decode(fields[b"s"]), int(fields[b"i"]))
        client_key, client_final = hmac.digest(salted_password, b"Client Key", "sha256"), b"c=biws,r=" + fields[b"r"]
        signature = hmac.digest(hashlib.sha256(client_key).digest(), b",".join((client_first, server_first, client_final)), "sha256")
        proof = bytes(left ^ right for left, right in zip(client_key, signature))
        self.exchange_authentication(b"p", client_final + b",p=" + base64.b64encode(proof))
        self.exchange(b"", Result())

    def exchange_authentication(self, kind: bytes, body: bytes) -> bytes:
        self.socket.sendall(encode_message(kind, body))
        response_kind, response = read_message(self.reader)
        if response_kind != b"R":
            raise ConnectionError(f"the login failed: {response=}")
        return response[4:]


class SecureCluster(FaultCluster):
    def __init__(self, exit_stack: ExitStack, seed: int, security_directory: Path | None) -> None:
        super().__init__(exit_stack.enter_context(create_temporary_directory()), exit_stack, seed)
        self.security_directory = security_directory
        self.tls_context: ssl.SSLContext | None = None
        self.tls_options: list[str] = []
        if security_directory:
            self.tls_context = ssl.create_default_context(cafile=security_directory / "ca.crt")
            self.tls_options = ["--ca-certificate", str(security_directory / "ca.crt")]
            self.extra_config = [f'security_directory = "{security_directory}"']

    def open_connection(self, node_id: int, timeout: float = 30) -> Connection:
        if not self.tls_context:
            return super().open_connection(node_id, timeout)
        return SecureConnection(self.get_port(node_id, SQL_OFFSET), self.tls_context, "livemirror",
                                os.environ["LIVEMIRROR_PASSWORD"], timeout)

    def is_ready(self, *node_ids: int) -> bool:
        if not self.tls_context:
            return super().is_ready(*node_ids)
        for node_id in node_ids:
            with closing(http.client.HTTPSConnection("127.0.0.1", self.get_port(node_id, HTTP_OFFSET), timeout=15,
                                                     context=self.tls_context)) as connection:
                connection.request("GET", "/health/ready")
                if connection.getresponse().status != 200:
                    return False
        return True

    def open_ingest(self, name: str) -> Ingest:
        addresses = ",".join(f"127.0.0.1:{self.get_port(node_id, INGEST_OFFSET)}" for node_id in self.processes)
        self.ingests.append(Ingest(addresses, name, *self.tls_options))
        return self.ingests[-1]

    def run_http_command(self, node_id: int, *arguments: object, launcher: str = LAUNCHER) -> tuple[int, str]:
        return run_command(*arguments, "--server", get_http_address(self, node_id), *self.tls_options, launcher=launcher)
