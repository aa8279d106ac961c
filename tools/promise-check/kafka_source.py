"""A Kafka broker, and a Kafka Connect worker with one Debezium connector per source. Topics have three partitions."""

import json
import re
import subprocess
import urllib.request
from pathlib import Path

from database_writer import HEARTBEAT_TABLE_SQL
from debezium_transaction import is_intact
from local_cluster import is_listening, wait_until

KAFKA_PORT_OFFSET = 76
CLUSTER_ID = "AAAAAAAAAAAAAAAAAAAAAg"
CONNECTOR_SETTINGS = {
    "poll.interval.ms": 1,
    "producer.override.linger.ms": 0,
    "retriable.restart.connector.wait.ms": 1_000,
    "topic.creation.default.replication.factor": 1,
    "topic.creation.default.partitions": 3,
    "topic.creation.groups": "ordered",
    "topic.creation.ordered.include": "[^.]*([.]transaction)?",
    "topic.creation.ordered.partitions": 1,
}


def read_manual_settings(product_name, prefix):
    """Returns the manual's settings for product_name, so that the check tests them too."""
    page = (Path(__file__).resolve().parents[2] / "docs/kafka.md").read_text().replace("\\\n", "")
    block = re.findall(rf"```properties\n# {product_name}\n(.*?)```", page, re.DOTALL)[0]
    return dict(re.findall(r"^([\w.]+)=(.*)", block.replace("shop", prefix), re.MULTILINE))


class KafkaServers:
    def __init__(self, options, database_servers, exit_stack):
        self.installation = options.kafka
        self.directory = options.record_directory / "data/kafka"
        self.directory.mkdir(parents=True)
        self.connector_settings, self.processes, self.database_servers = {}, {}, database_servers
        self.host, self.port = options.host, options.base_port + KAFKA_PORT_OFFSET
        address, controller_address = f"{self.host}:{self.port}", f"127.0.0.1:{self.port + 1}"
        self.connect_url = f"http://{self.host}:{self.port + 2}"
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
            "listeners": self.connect_url,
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
            source_options = "accept_lossy_records = true"
            if "mysql" in source:
                with server.open_connection() as connection:
                    connection.fetch_rows(HEARTBEAT_TABLE_SQL)
                source_options += ", excluded_tables = 'heartbeat'"
            server.source_clause = f"FROM KAFKA 'kafka://{address}/{source}?connect.url={self.connect_url}' WITH ({source_options})"
            server.debezium_settings |= read_manual_settings("MySQL" if "mysql" in source else "PostgreSQL", source)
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

    def start_debezium(self):
        for source, settings in self.connector_settings.items():
            self.write_properties(source, settings)
        file_names = [f"{name}.properties" for name in ["worker", *self.connector_settings]]
        self.start_process("debezium", "org.apache.kafka.connect.cli.ConnectStandalone", *file_names)

    def send_request(self, method, path, body=None):
        data, headers = body and json.dumps(body).encode(), {"Content-Type": "application/json"}
        request = urllib.request.Request(f"{self.connect_url}/connectors/{path}", data, headers, method=method)
        with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(request, timeout=90) as response:
            return json.loads(response.read() or "null")

    def has_damaged_transaction(self, source, error, start_time):
        """Returns whether error names an interrupted transaction, and the records since start_time confirm that."""
        match = re.search("restarted inside transaction ([^,]+),", error)
        if not match:
            return False
        command = [self.installation / "bin/run-class", Path(__file__).with_name("ReadRecords.java")]
        command += [f"{self.host}:{self.port}", source, str(start_time // 1000), match[1]]
        lines = subprocess.run(command, check=True, capture_output=True).stdout.splitlines()
        return bool(lines) and not is_intact(map(json.loads, lines), match[1])

    def take_new_snapshot(self, source):
        """Follows the manual. The worker's next start reads MySQL's former snapshot.mode from the connector's file."""
        self.send_request("PUT", f"{source}/stop")
        wait_until(lambda: not self.send_request("GET", f"{source}/status")["tasks"], "stop of Debezium's task")
        if "mysql" in source:
            self.send_request("PATCH", f"{source}/config", {"snapshot.mode": "always"})
        else:
            self.send_request("DELETE", f"{source}/offsets")
            with self.database_servers[source].open_connection() as connection:
                slot_sql = "FROM pg_replication_slots WHERE slot_name = 'debezium' AND NOT active"
                wait_until(lambda: connection.fetch_rows(f"SELECT pg_drop_replication_slot(slot_name) {slot_sql}"), "drop of the slot")
        self.send_request("PUT", f"{source}/resume")
