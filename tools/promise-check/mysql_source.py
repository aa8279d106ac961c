"""A MySQL server with the modelled tables, and a client of its text protocol."""

import getpass
import socket
import struct
import subprocess

from change_generator import SCHEMA
from local_cluster import is_listening, wait_until
from sql_connection import CONNECTION_LOST, Reply, SqlConnection

# The faults keep the page cache, so InnoDB needs no fsync. With a lower sync-binlog or innodb-flush-log-at-trx-commit,
# each restart would reload all tables, instead of continuing at the saved position.
SERVER_OPTIONS = """--socket=mysql.sock --mysqlx=OFF --skip-name-resolve --performance-schema=ON --gtid-mode=ON
--enforce-gtid-consistency=ON --binlog-row-metadata=FULL --character-set-server=utf8mb4
--sync-binlog=1 --innodb-flush-log-at-trx-commit=1 --innodb-flush-method=nosync --innodb-doublewrite=OFF
--innodb-use-native-aio=OFF --collation-server=utf8mb4_0900_bin --default-time-zone=+00:00""".split()
INITIAL_SQL = """CREATE DATABASE shop;
CREATE USER writer;
GRANT ALL ON shop.* TO writer;
GRANT SELECT ON performance_schema.* TO writer;
CREATE USER mirror IDENTIFIED BY 'secret';
GRANT SELECT, RELOAD, SHOW DATABASES, REPLICATION SLAVE, REPLICATION CLIENT ON *.* TO mirror;
"""
CONNECT_WITH_DB, PROTOCOL_41, SECURE_CONNECTION, MULTI_STATEMENTS, MULTI_RESULTS = 8, 1 << 9, 1 << 15, 1 << 16, 1 << 17
PLUGIN_AUTH = 1 << 19
UTF8MB4_COLLATION_ID = 255
MORE_RESULTS_STATUS = 8
OK_PACKET, NULL_VALUE, EOF_PACKET, ERROR_PACKET = 0, 0xFB, 0xFE, 0xFF


def parse_length(payload, offset):
    """Returns a length-encoded integer, and the offset after it."""
    byte_count = {0xFC: 2, 0xFD: 3, 0xFE: 8}.get(payload[offset], 0)
    end_offset = offset + 1 + byte_count
    return int.from_bytes(payload[offset + bool(byte_count) : end_offset], "little"), end_offset


def parse_row(payload):
    values, offset = [], 0
    while offset < len(payload):
        is_null = payload[offset] == NULL_VALUE
        length, offset = (0, offset + 1) if is_null else parse_length(payload, offset)
        values.append(None if is_null else payload[offset : offset + length].decode())
        offset += length
    return values


class MysqlConnection(SqlConnection):
    """Logs in without a password. A request or a row must be under 16 MiB."""

    def __init__(self, host, port):
        self.socket = socket.create_connection((host, port))
        self.socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        self.input, self.is_open = self.socket.makefile("rb"), True
        self.read_packet()
        flags = CONNECT_WITH_DB | PROTOCOL_41 | SECURE_CONNECTION | MULTI_STATEMENTS | MULTI_RESULTS | PLUGIN_AUTH
        header = struct.pack("<IIB23x", flags, 1 << 24, UTF8MB4_COLLATION_ID)
        self.send_packet(1, header + b"writer\0\0shop\0caching_sha2_password\0")
        if (payload := self.read_packet())[0] != OK_PACKET:
            raise ConnectionError(f"login on port={port} failed: {payload}")

    def send_packet(self, packet_index, payload):
        self.socket.sendall(len(payload).to_bytes(3, "little") + bytes([packet_index]) + payload)

    def read_packet(self):
        return self.read_bytes(int.from_bytes(self.read_bytes(4)[:3], "little"))

    def execute_sql(self, sql):
        reply, status = Reply(), MORE_RESULTS_STATUS
        try:
            self.send_packet(0, b"\x03" + sql.encode())
            while status & MORE_RESULTS_STATUS:
                payload = self.read_packet()
                if payload[0] == ERROR_PACKET:
                    return Reply(sqlstate=payload[4:9].decode(), message=payload[9:].decode())
                if payload[0] == OK_PACKET:
                    status = payload[parse_length(payload, parse_length(payload, 1)[1])[1]]
                    continue
                while self.read_packet()[0] != EOF_PACKET:
                    pass  # A column definition.
                while (payload := self.read_packet())[0] != EOF_PACKET:
                    reply.rows.append(parse_row(payload))
                status = payload[3]
        except OSError as error:
            self.close()
            return Reply(sqlstate=CONNECTION_LOST, message=str(error))
        return reply


class MysqlServer:
    TRUNCATE_COMMAND = "DELETE FROM"  # TRUNCATE would commit the transaction.

    def __init__(self, options, source, port, exit_stack):
        self.directory = options.record_directory / "data" / source
        self.host, self.port = options.host, port
        self.source_clause = f"FROM MYSQL 'mysql://mirror:secret@{self.host}:{port}/shop'"
        self.debezium_settings = {
            "connector.class": "io.debezium.connector.mysql.MySqlConnector",
            "database.user": "mirror",
            "database.password": "secret",
            "database.server.id": port + 1,
            "database.include.list": "shop",
            "schema.history.internal": "io.debezium.storage.file.history.FileSchemaHistory",
            "schema.history.internal.file.filename": f"{source}.history",
        }
        self.command = [options.mysqld, "--no-defaults", f"--user={getpass.getuser()}", *SERVER_OPTIONS]
        self.command += [f"--datadir={self.directory}/data", f"--tmpdir={self.directory}"]
        self.command += [f"--bind-address={self.host}", f"--port={port}", f"--server-id={port}"]
        self.directory.mkdir(parents=True)
        (self.directory / "initial.sql").write_text(INITIAL_SQL)
        arguments = ["--initialize-insecure", f"--init-file={self.directory}/initial.sql"]
        subprocess.run([*self.command, *arguments], check=True, capture_output=True)
        self.start_server()
        exit_stack.callback(self.kill_server)
        with self.open_connection() as connection:
            connection.fetch_rows(SCHEMA)

    def start_server(self):
        with open(self.directory / "server.log", "a") as log:
            self.process = subprocess.Popen(self.command, stdout=log, stderr=log)
        wait_until(lambda: is_listening({"host": self.host, "sql_port": self.port}), f"MySQL on port={self.port}")

    def kill_server(self):
        self.process.kill()
        self.process.wait()

    def open_connection(self):
        return MysqlConnection(self.host, self.port)

    def format_upsert_clause(self, table, columns):
        return "AS new ON DUPLICATE KEY UPDATE " + ", ".join(f"{column} = new.{column}" for column in columns)
