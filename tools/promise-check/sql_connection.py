"""A client of PostgreSQL's simple query protocol. Unlike a driver, it exposes the order of notices and rows."""

import base64
import hashlib
import hmac
import os
import socket
import ssl
import struct
from dataclasses import dataclass, field

CONNECTION_LOST = "connection_lost"
CLIENT_TIMEOUT = "client_timeout"
SOCKET_TIMEOUT_SECONDS = 90
PROTOCOL_VERSION = 3 << 16
TLS_REQUEST_CODE = 80877103
SASL_START, SASL_CONTINUE = 10, 11


@dataclass
class Reply:
    rows: list = field(default_factory=list)
    notice_snapshot: str | None = None  # Both snapshots are those reported before the first row.
    parameter_snapshot: str | None = None
    sqlstate: str | None = None
    message: str | None = None


def parse_fields(payload):
    return {part[:1].decode(): part[1:].decode() for part in payload.split(b"\0") if part}


def parse_row(payload):
    values, offset = [], 2
    while offset < len(payload):
        length = int.from_bytes(payload[offset : offset + 4], "big", signed=True)
        offset += 4
        if length < 0:
            values.append(None)
        else:
            values.append(payload[offset : offset + length].decode())
            offset += length
    return values


def format_message(tag, body):
    return tag + struct.pack("!i", len(body) + 4) + body


def format_scram_proof(first_message, challenge):
    """Returns the client's final SCRAM-SHA-256 message (RFC 5802) for the password in LIVEMIRROR_PASSWORD."""
    fields = dict(part.split(b"=", 1) for part in challenge.split(b","))
    password = os.environ["LIVEMIRROR_PASSWORD"].encode()
    salted_password = hashlib.pbkdf2_hmac("sha256", password, base64.b64decode(fields[b"s"]), int(fields[b"i"]))
    key, message = hmac.digest(salted_password, b"Client Key", "sha256"), b"c=biws,r=" + fields[b"r"]
    signature = hmac.digest(hashlib.sha256(key).digest(), b",".join([first_message, challenge, message]), "sha256")
    return message + b",p=" + base64.b64encode(bytes(left ^ right for left, right in zip(key, signature)))


class SqlConnection:
    def __init__(self, node):
        self.socket = socket.create_connection((node["host"], node["sql_port"]), timeout=SOCKET_TIMEOUT_SECONDS)
        self.socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        # A machine that loses power closes no connection. A keepalive probe gets a reset once it is back.
        self.socket.setsockopt(socket.SOL_SOCKET, socket.SO_KEEPALIVE, 1)
        self.socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_KEEPIDLE, 2)
        if node.get("ca_certificate"):
            self.socket.sendall(struct.pack("!ii", 8, TLS_REQUEST_CODE))
            if self.socket.recv(1) != b"S":
                raise ConnectionError(f"node={node} refused TLS")
            context = ssl.create_default_context(cafile=node["ca_certificate"])
            self.socket = context.wrap_socket(self.socket, server_hostname=node["host"])
        self.scram_first_message = b"n=,r=" + base64.b64encode(os.urandom(18))
        self.input = self.socket.makefile("rb", 1 << 16)
        self.parameter_snapshot = None
        self.is_open = True
        parameters = f"user\0livemirror\0database\0{node.get('database', 'livemirror')}\0\0".encode()
        reply = self.exchange_messages(struct.pack("!ii", len(parameters) + 8, PROTOCOL_VERSION) + parameters)
        if reply.sqlstate:
            self.close()
            raise ConnectionError(f"login on node={node} failed: {reply.message}")

    def __enter__(self):
        return self

    def __exit__(self, *_):
        self.close()

    def close(self):
        self.is_open = False
        self.input.close()
        self.socket.close()

    def execute_sql(self, sql):
        if not self.is_open:
            return Reply(sqlstate=CONNECTION_LOST, message="the connection is closed")
        return self.exchange_messages(format_message(b"Q", sql.encode() + b"\0"))

    def fetch_rows(self, sql):
        reply = self.execute_sql(sql)
        if reply.sqlstate:
            raise RuntimeError(f"sql={sql!r} failed with sqlstate={reply.sqlstate}: {reply.message}")
        return reply.rows

    def read_bytes(self, byte_count):
        data = self.input.read(byte_count)
        if len(data) < byte_count:
            raise ConnectionError("the server closed the connection")
        return data

    def answer_authentication(self, payload):
        code = int.from_bytes(payload[:4], "big")
        if code == SASL_START:
            message = b"n,," + self.scram_first_message
            self.socket.sendall(format_message(b"p", b"SCRAM-SHA-256\0" + struct.pack("!i", len(message)) + message))
        elif code == SASL_CONTINUE:
            self.socket.sendall(format_message(b"p", format_scram_proof(self.scram_first_message, payload[4:])))

    def exchange_messages(self, request):
        reply = Reply(parameter_snapshot=self.parameter_snapshot)
        try:
            self.socket.sendall(request)
            while True:
                tag, length = struct.unpack("!ci", self.read_bytes(5))
                payload = self.read_bytes(length - 4)
                if tag == b"D":
                    reply.rows.append(parse_row(payload))
                elif tag == b"Z":
                    return reply
                elif tag == b"R":
                    self.answer_authentication(payload)
                elif tag == b"E":
                    fields = parse_fields(payload)
                    reply.sqlstate, reply.message = fields["C"], fields["M"]
                elif tag == b"N" and not reply.rows:
                    name, _, value = parse_fields(payload)["M"].partition("=")
                    if name == "snapshot_timestamp":
                        reply.notice_snapshot = value
                elif tag == b"S" and payload.startswith(b"snapshot_timestamp\0"):
                    self.parameter_snapshot = payload.split(b"\0")[1].decode()
                    if not reply.rows:
                        reply.parameter_snapshot = self.parameter_snapshot
        except OSError as error:
            self.close()
            if not reply.sqlstate:
                reply.sqlstate = CLIENT_TIMEOUT if isinstance(error, TimeoutError) else CONNECTION_LOST
                reply.message = str(error)
            return reply
