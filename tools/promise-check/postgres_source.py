"""A PostgreSQL server, and a client that commits a generated change log to it and records the commit times."""

import json
import os
import shutil
import subprocess
from contextlib import suppress

from change_generator import SCHEMA
from event_log import get_time
from local_cluster import wait_until
from model import DEFAULT_PRIORITY
from sender import Sender
from sql_connection import CONNECTION_LOST, SqlConnection

POSTGRES_PORT_OFFSET = 90
UNPRIVILEGED_ID = 65534  # PostgreSQL refuses to run as root.
KEY_COLUMNS = {"account": "account_id", "tag": "name, slot", "counter": "counter_id"}


class PostgresServer:
    def __init__(self, options, index, exit_stack):
        self.program_directory = options.postgres_bin
        self.directory = options.record_directory / f"data/postgres-{index + 1}"
        port = options.base_port + POSTGRES_PORT_OFFSET + index
        self.address = {"host": "127.0.0.1", "sql_port": port, "database": "postgres"}
        self.url = f"postgresql://livemirror@127.0.0.1:{port}/postgres"
        self.directory.mkdir(parents=True)
        self.user_id = UNPRIVILEGED_ID if os.getuid() == 0 else None
        if self.user_id:
            shutil.chown(self.directory, self.user_id)
        self.run_program("initdb", *"-U livemirror -A trust -E UTF8 --no-sync --locale=C".split())
        with open(self.directory / "postgresql.conf", "a") as config:
            # The faults end processes and keep the page cache, so commits survive them without fsync.
            config.write(f"port={port}\nlisten_addresses='127.0.0.1'\nunix_socket_directories=''\n")
            config.write("wal_level=logical\nfsync=off\njit=off\nmax_wal_size=256MB\n")
        self.start_server()
        exit_stack.callback(self.kill_server)
        with SqlConnection(self.address) as connection:
            connection.fetch_rows(f"{SCHEMA}; CREATE PUBLICATION mirror FOR ALL TABLES")

    def run_program(self, name, *arguments):
        command = [self.program_directory / name, "-D", self.directory, *arguments]
        subprocess.run(command, check=True, stdout=subprocess.DEVNULL, user=self.user_id, cwd="/")

    def start_server(self):
        self.run_program("pg_ctl", "start", "-l", self.directory / "server.log")

    def kill_server(self):
        self.run_program("pg_ctl", "stop", "-m", "immediate")


def format_literal(value):
    return "NULL" if value is None else f"'{value}'"  # No generated value contains a quote.


def format_assignments(values, separator):
    return separator.join(f"{column} = {format_literal(value)}" for column, value in values.items())


def format_statement(change):
    """Returns the SQL with the change's effect. A change that would be an anomaly becomes an upsert."""
    operation, table, row = change["op"], change["table"], change.get("row")
    if operation == "truncate":
        return f"TRUNCATE {table}"
    if operation == "insert" or (operation == "update" and table == "tag" and len(row) == 3):
        return (
            f"INSERT INTO {table} ({', '.join(row)}) VALUES ({', '.join(map(format_literal, row.values()))})"
            f" ON CONFLICT ({KEY_COLUMNS[table]}) DO UPDATE SET "
            + ", ".join(f"{column} = excluded.{column}" for column in row)
        )
    condition = format_assignments(change["key"], " AND ")
    if operation == "delete":
        return f"DELETE FROM {table} WHERE {condition}"
    return f"UPDATE {table} SET {format_assignments(row, ', ')} WHERE {condition}"


class PostgresWriter(Sender):
    """Records the times before and after each COMMIT, between which the transaction must become visible."""

    def __init__(self, source, options, address, command_pipe):
        super().__init__(source, options, "", command_pipe)
        self.address = address
        self.connection = SqlConnection(address)

    def reopen_connection(self):
        with suppress(OSError):
            self.connection = SqlConnection(self.address)
        return self.connection.is_open

    def execute_statements(self, sql):
        """Returns False if the server crashed, once it accepts connections again."""
        reply = self.connection.execute_sql(sql)
        if reply.sqlstate == CONNECTION_LOST:
            wait_until(self.reopen_connection, f"restart of the server of source={self.source}")
        elif reply.sqlstate:
            raise RuntimeError(f"source={self.source} failed with sqlstate={reply.sqlstate}: {reply.message}")
        return not reply.sqlstate

    def is_committed(self, sequence):
        return self.connection.fetch_rows("SELECT value FROM counter WHERE counter_id = 0") == [[str(sequence)]]

    def commit_transaction(self, text):
        begin, *changes, commit = (json.loads(line, parse_float=str) for line in text.splitlines())
        changes = [change for change in changes if change["op"] != "load_end"]
        for change in changes:
            if change["op"] == "load_begin":
                change["op"] = "truncate"
            elif self.generator.writes_priority and (change["op"], change["table"]) == ("insert", "account"):
                change["row"].setdefault("priority", DEFAULT_PRIORITY)  # An upsert would keep the old value.
        while True:
            if self.execute_statements(";".join(["BEGIN", *map(format_statement, changes)])):
                begin["commit_timestamp"] = get_time()
                if self.execute_statements("COMMIT") or self.is_committed(begin["sequence"]):
                    break
        begin["reply_timestamp"] = get_time()
        self.change_log.write("".join(json.dumps(record) + "\n" for record in [begin, *changes, commit]).encode())

    def generate_tick(self, due_change_count):
        generator, change_count = self.generator, 0
        generator.queue_load_changes()
        while change_count < due_change_count or generator.queued_changes:
            transaction_size = generator.draw_integer(20)
            self.commit_transaction(generator.generate_transaction(get_time(), transaction_size))
            change_count += transaction_size + 2
        return change_count

    def start_ingest(self, redelivery_count):
        """The mirror reads the server's WAL instead."""

    def finish_input(self):
        self.is_finished = True
        return get_time()
