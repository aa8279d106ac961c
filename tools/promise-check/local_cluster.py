"""Controls a local cluster through `livemirror cluster`, and through signals to the nodes that it reports."""

import http.client
import json
import os
import signal
import socket
import subprocess
import time
from pathlib import Path


def wait_until(condition, description, timeout_seconds=90, interval_seconds=0.05):
    deadline = time.monotonic() + timeout_seconds
    while not condition():
        if time.monotonic() > deadline:
            raise TimeoutError(f"no {description} within timeout_seconds={timeout_seconds}")
        time.sleep(interval_seconds)


def read_anonymous_bytes(node):
    """Returns the node's resident anonymous and shared memory, or None if its process has exited."""
    try:
        lines = Path(f"/proc/{node['pid']}/status").read_text().splitlines()
    except OSError:
        return None
    sizes = [int(line.split()[1]) << 10 for line in lines if line.startswith(("RssAnon", "RssShmem"))]
    return sum(sizes) if sizes else None


def has_exited(node):
    """A process holds its file locks until its last thread has exited."""
    try:
        return read_anonymous_bytes(node) is None and len(os.listdir(f"/proc/{node['pid']}/task")) <= 1
    except OSError:
        return True


def is_ready(node):
    connection = http.client.HTTPConnection(node["host"], node["http_port"], timeout=10)
    try:
        connection.request("GET", "/health/ready")
        return connection.getresponse().status == 200
    except OSError:
        return False
    finally:
        connection.close()


def is_listening(node):
    try:
        socket.create_connection((node["host"], node["sql_port"]), timeout=1).close()
    except OSError as error:
        return isinstance(error, TimeoutError)
    return True


def publish_nodes(record_directory, nodes):
    """Writes the file from which the query clients choose their nodes."""
    temporary_path = record_directory / "nodes.tmp"
    temporary_path.write_text(json.dumps(nodes))
    temporary_path.replace(record_directory / "nodes.json")


class LocalCluster:
    def __init__(self, options):
        self.options = options
        self.directory = options.record_directory / "cluster"
        self.nodes = []

    def run_command(self, *arguments):
        command = [self.options.livemirror, "cluster", *map(str, arguments), "--data-dir", self.directory]
        result = subprocess.run(command, capture_output=True, text=True, timeout=300)
        if result.returncode:
            raise RuntimeError(f"cluster {arguments[0]} failed with exit_code={result.returncode}: {result.stderr}")
        return result.stdout

    def start_nodes(self, node_count=None):
        self.run_command(
            "start",
            "--nodes",
            node_count or len(self.nodes) or 3,
            "--base-port",
            self.options.base_port,
            "--memory",
            f"{self.options.memory_mib}m",
        )
        nodes = json.loads(self.run_command("status", "--json"))["nodes"]
        self.nodes = [{"host": "127.0.0.1", **node} for node in nodes]
        publish_nodes(self.options.record_directory, self.nodes)

    def stop_nodes(self, nodes, signal_number=signal.SIGKILL):
        for node in nodes:
            os.kill(node["pid"], signal_number)
        wait_until(lambda: all(map(has_exited, nodes)), f"exit after signal={signal_number}")
