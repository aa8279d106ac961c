"""A Kafka broker, and a Kafka Connect worker with one Debezium connector per source. Topics have three partitions."""

import re
import subprocess
from pathlib import Path

from database_writer import HEARTBEAT_TABLE_SQL
from local_cluster import is_listening, wait_until

KAFKA_PORT_OFFSET = 76
CLUSTER_ID = "AAAAAAAAAAAAAAAAAAAAAg"
# These follow "Settings" in docs/kafka.md.
CONNECTOR_SETTINGS = {
    "provide.transaction.metadata": "true",
    "skipped.operations": "none",
    "column.propagate.source.type": ".*",
    "decimal.handling.mode": "string",
    "poll.interval.ms": 1,
    "producer.override.linger.ms": 0,
    "retriable.restart.connector.wait.ms": 1_000,
    "topic.creation.default.replication.factor": 1,
    "topic.creation.default.partitions": 3,
    "topic.creation.groups": "ordered",
    "topic.creation.ordered.include": ".*[.]transaction",
    "topic.creation.ordered.partitions": 1,
}


def read_heartbeat_settings():
    """Returns the manual's settings for PostgreSQL, so that the check tests them too."""
    page = (Path(__file__).resolve().parents[2] / "docs/kafka.md").read_text().replace("\\\n", "")
    return dict(re.findall(r"^(heartbeat\.[a-z.]+)=(.*)", page, re.MULTILINE))


class KafkaServers:
    def __init__(self, options, database_servers, exit_stack):
        self.installation = options.kafka
        self.directory = options.record_directory / "data/kafka"
        self.directory.mkdir(parents=True)
        self.connector_settings, self.processes = {}, {}
        self.host, self.port = options.host, options.base_port + KAFKA_PORT_OFFSET
        address, controller_address = f"{self.host}:{self.port}", f"127.0.0.1:{self.port + 1}"
        broker_settings = {
            "process.roles": "broker,controller",
            "node.id": 1,
            "log.dirs": "data",
            "compression.type": "lz4",
            "controller.listener.names": "CONTROLLER",
            "controller.quorum.voters": f"1@{controller_address}",
            "listeners": f"PLAINTEXT://{address},CONTROLLER://{controller_address}",
            "auto.create.topics.enable": "false",
            "broker.session.timeout.ms": 4_000,
            "broker.heartbeat.interval.ms": 500,
        }
        worker_settings = {
            "bootstrap.servers": address,
            "listeners": f"http://127.0.0.1:{self.port + 2}",
            "plugin.path": self.installation / "plugins",
            "plugin.discovery": "service_load",
            "key.converter": "org.apache.kafka.connect.json.JsonConverter",
            "value.converter": "org.apache.kafka.connect.json.JsonConverter",
            "value.converter.replace.null.with.default": "false",
            "producer.compression.type": "lz4",
            "offset.storage.file.filename": "offsets",
            "offset.flush.interval.ms": 2_000,
        }
        self.write_properties("broker", broker_settings)
        self.write_properties("worker", worker_settings)
        for source in options.kafka_source_names:
            server = database_servers[source]
            server.source_clause = f"FROM KAFKA 'kafka://{address}/{source}'"
            if "mysql" in source:
                with server.open_connection() as connection:
                    connection.fetch_rows(HEARTBEAT_TABLE_SQL)
                server.source_clause += " WITH (excluded_tables = 'heartbeat')"
            else:
                server.debezium_settings |= read_heartbeat_settings()
            names = {"name": source, "topic.prefix": source}
            names |= {"database.hostname": self.host, "database.port": server.port}
            self.connector_settings[source] = names | CONNECTOR_SETTINGS | server.debezium_settings
        exit_stack.callback(lambda: [self.kill_process(name) for name in list(self.processes)])
        self.start_process("format", "kafka.tools.StorageTool", "format", "-t", CLUSTER_ID, "-c", "broker.properties")
        self.processes.pop("format").wait()
        self.start_broker()

    def write_properties(self, name, settings):
        lines = [f"{key}={value}\n" for key, value in settings.items()]
        (self.directory / f"{name}.properties").write_text("".join(lines))

    def start_process(self, name, *arguments):
        with open(self.directory.parents[1] / f"kafka-{name}.log", "a") as log:
            command = [self.installation / "bin/run-class", *arguments]
            self.processes[name] = subprocess.Popen(command, cwd=self.directory, stdout=log, stderr=log)

    def kill_process(self, name):
        process = self.processes.pop(name)
        process.kill()
        process.wait()

    def start_broker(self):
        self.start_process("broker", "kafka.Kafka", "broker.properties")
        wait_until(lambda: is_listening({"host": self.host, "sql_port": self.port}), "start of the Kafka broker")

    def start_debezium(self, new_snapshot_sources=()):
        for source, settings in self.connector_settings.items():
            mode = "always" if source in new_snapshot_sources else "initial"
            self.write_properties(source, settings | {"snapshot.mode": mode})
        file_names = [f"{name}.properties" for name in ["worker", *self.connector_settings]]
        self.start_process("debezium", "org.apache.kafka.connect.cli.ConnectStandalone", *file_names)
