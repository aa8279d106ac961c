"""A client that commits a generated change log to a source's database, and records the commit times."""

import json
import re
from contextlib import suppress
from pathlib import Path

from event_log import get_time
from local_cluster import wait_until
from model import DEFAULT_PRIORITY
from sender import Sender
from sql_connection import CONNECTION_LOST

KAFKA_MANUAL = (Path(__file__).resolve().parents[2] / "docs/kafka.md").read_text()
HEARTBEAT_TABLE_SQL, HEARTBEAT_SQL = re.findall(r"(CREATE TABLE heartbeat .*?);\n(.*?);\n", KAFKA_MANUAL, re.DOTALL)[0]
HEARTBEAT_INTERVAL_MICROSECONDS = 5_000


def format_literal(value):
    return "NULL" if value is None else f"'{value}'"  # No generated value contains a quote.


def format_assignments(values, separator):
    return separator.join(f"{column} = {format_literal(value)}" for column, value in values.items())


def format_statement(server, change):
    """Returns the SQL with the change's effect. A change that would be an anomaly becomes an upsert."""
    operation, table, row = change["op"], change["table"], change.get("row")
    if operation == "truncate":
        return f"{server.TRUNCATE_COMMAND} {table}"
    if operation == "insert" or (operation == "update" and table == "tag" and len(row) == 3):
        values = ", ".join(map(format_literal, row.values()))
        return f"INSERT INTO {table} ({', '.join(row)}) VALUES ({values}) {server.format_upsert_clause(table, row)}"
    condition = format_assignments(change["key"], " AND ")
    if operation == "delete":
        return f"DELETE FROM {table} WHERE {condition}"
    return f"UPDATE {table} SET {format_assignments(row, ', ')} WHERE {condition}"


class DatabaseWriter(Sender):
    """Records the times before and after each COMMIT, between which the transaction must become visible."""

    def __init__(self, source, options, server, command_pipe):
        super().__init__(source, options, "", command_pipe)
        self.server = server
        self.connection = server.open_connection()
        self.writes_heartbeats = source.startswith("kafka_mysql")
        self.heartbeat_time = 0

    def reopen_connection(self):
        with suppress(OSError):
            self.connection = self.server.open_connection()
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
        statements = ["BEGIN", *(format_statement(self.server, change) for change in changes)]
        while True:
            if self.execute_statements(";".join(statements)):
                begin["commit_timestamp"] = get_time()
                if self.execute_statements("COMMIT") or self.is_committed(begin["sequence"]):
                    break
        begin["reply_timestamp"] = get_time()
        self.change_log.write("".join(json.dumps(record) + "\n" for record in [begin, *changes, commit]).encode())

    def commit_heartbeat(self):
        """Each transaction of a Kafka source waits for the next heartbeat. For PostgreSQL, Debezium commits them."""
        if self.writes_heartbeats and get_time() > self.heartbeat_time + HEARTBEAT_INTERVAL_MICROSECONDS:
            self.execute_statements(HEARTBEAT_SQL)
            self.heartbeat_time = get_time()

    def generate_tick(self, due_change_count):
        generator, change_count = self.generator, 0
        generator.queue_load_changes()
        while change_count < due_change_count or generator.queued_changes:
            transaction_size = generator.draw_integer(20)
            self.commit_transaction(generator.generate_transaction(get_time(), transaction_size))
            change_count += transaction_size + 2
        self.commit_heartbeat()
        return change_count

    def start_ingest(self, redelivery_count):
        """The mirror reads the server's log instead."""

    def finish_input(self):
        self.is_finished, end_time = True, get_time()
        while self.writes_heartbeats and self.heartbeat_time < end_time + 3 * HEARTBEAT_INTERVAL_MICROSECONDS:
            self.commit_heartbeat()
        return end_time
