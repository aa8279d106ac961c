"""A PostgreSQL server with the modelled tables."""

import os
import shutil
import subprocess

from change_generator import SCHEMA
from sql_connection import SqlConnection

UNPRIVILEGED_ID = 65534  # PostgreSQL refuses to run as root.
PUBLICATION_NAME = "dbz_publication"  # Debezium's default, which the manual's heartbeat query names.
KEY_COLUMNS = {"account": "account_id", "tag": "name, slot", "counter": "counter_id"}


class PostgresServer:
    TRUNCATE_COMMAND = "TRUNCATE"

    def __init__(self, options, source, port, exit_stack):
        self.program_directory = options.postgres_bin
        self.directory = options.record_directory / "data" / source
        self.host, self.port = options.host, port
        url = f"postgresql://livemirror@{self.host}:{port}/postgres"
        self.source_clause = f"FROM POSTGRES '{url}' PUBLICATION '{PUBLICATION_NAME}'"
        self.debezium_settings = {
            "connector.class": "io.debezium.connector.postgresql.PostgresConnector",
            "database.user": "livemirror",
            "database.dbname": "postgres",
            "plugin.name": "pgoutput",
            "interval.handling.mode": "string",
            "include.unknown.datatypes": "true",
        }
        self.directory.mkdir(parents=True)
        self.user_id = UNPRIVILEGED_ID if os.getuid() == 0 else None
        if self.user_id:
            shutil.chown(self.directory, self.user_id)
        self.run_program("initdb", *"-U livemirror -A trust -E UTF8 --no-sync --locale=C".split())
        (self.directory / "pg_hba.conf").write_text("host all all all trust\n")
        with open(self.directory / "postgresql.conf", "a") as config:
            # The faults end processes and keep the page cache, so commits survive them without fsync.
            config.write(f"port={port}\nlisten_addresses='{self.host}'\nunix_socket_directories=''\n")
            config.write("wal_level=logical\nfsync=off\njit=off\nmax_wal_size=256MB\n")
        self.start_server()
        exit_stack.callback(self.kill_server)
        with self.open_connection() as connection:
            connection.fetch_rows(f"{SCHEMA}; CREATE PUBLICATION {PUBLICATION_NAME} FOR ALL TABLES")

    def run_program(self, name, *arguments):
        command = [self.program_directory / name, "-D", self.directory, *arguments]
        subprocess.run(command, check=True, stdout=subprocess.DEVNULL, user=self.user_id, cwd="/")

    def start_server(self):
        self.run_program("pg_ctl", "start", "-l", self.directory / "server.log")

    def kill_server(self):
        self.run_program("pg_ctl", "stop", "-m", "immediate")

    def open_connection(self):
        return SqlConnection({"host": self.host, "sql_port": self.port, "database": "postgres"})

    def format_upsert_clause(self, table, columns):
        assignments = ", ".join(f"{column} = excluded.{column}" for column in columns)
        return f"ON CONFLICT ({KEY_COLUMNS[table]}) DO UPDATE SET {assignments}"
