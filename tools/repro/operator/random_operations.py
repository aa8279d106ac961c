#!/usr/bin/env python3
"""Runs random operator procedures under load, one at a time, and checks answers, open transactions and restored backups.

The procedures add, drain, replace and reconfigure nodes as docs/operations.md describes. --seed selects them.
"""

import argparse
import random
import shutil
import signal
import subprocess
import time
from pathlib import Path

from procedures import get_earlier_launcher, get_http_address, parse_next_sequences, run_backup, run_command

from cluster import LAUNCHER, require, run_main, wait_until
from fault_cluster import DIGEST_QUERY, FaultCluster, HistoryChecker, create_fault_cluster, log_event
from pgwire import Connection

MAX_NODE_ID = 7
MAX_NODE_COUNT = 5


class Operator:
    def __init__(self, cluster: FaultCluster, seed: int) -> None:
        self.cluster, self.random = cluster, random.Random(seed)
        self.settings: dict[int, dict[str, str]] = {node_id: {} for node_id in range(1, MAX_NODE_ID + 1)}
        self.serving_count = 2
        self.transactions: list[tuple[subprocess.Popen[bytes], Connection]] = []

    def list_running(self) -> list[int]:
        return [node_id for node_id, process in self.cluster.processes.items() if process.poll() is None]

    def list_holders(self) -> list[int]:
        return [node_id for node_id in self.list_running() if self.settings[node_id].get("gateway_only") != "true"]

    def has_spare_node(self) -> bool:
        return len(self.list_holders()) > max(3, self.serving_count)

    def start_nodes(self, *node_ids: int) -> None:
        for node_id in node_ids:
            self.cluster.extra_config = [f"{key} = {value}" for key, value in self.settings[node_id].items()]
            self.cluster.start_nodes(node_id)
        self.cluster.wait_until_ready(*node_ids)

    def run_admin(self, *arguments: object, excluded_id: int = 0) -> None:
        node_id = self.random.choice([node_id for node_id in self.list_running() if node_id != excluded_id])
        status, output = run_command("admin", *arguments, "--server", get_http_address(self.cluster, node_id), timeout=90)
        require(status == 0, f"admin {arguments}: {output}")

    def add_node(self) -> None:
        if len(self.list_running()) < MAX_NODE_COUNT:
            node_id = self.random.choice(sorted(set(self.settings) - set(self.list_running())))
            is_reused = node_id in self.cluster.processes
            if is_reused and self.random.random() < 0.5:
                self.cluster.wipe_nodes(node_id)
            log_event(f"adding node_id={node_id} {is_reused=}")
            self.settings[node_id].pop("gateway_only", None)
            self.start_nodes(node_id)
            if is_reused:
                self.run_admin("undrain", node_id)

    def remove_node(self) -> None:
        if self.has_spare_node():
            node_id, is_dead = self.random.choice(self.list_holders()), self.random.random() < 0.4
            log_event(f"removing node_id={node_id} {is_dead=}")
            if is_dead:
                self.cluster.kill_nodes(node_id)
            self.run_admin("drain", node_id)
            if not is_dead:
                self.cluster.kill_nodes(node_id, signal_number=signal.SIGTERM)

    def replace_disk(self) -> None:
        node_id = self.random.choice(self.list_running())
        log_event(f"replacing the disk of node_id={node_id}")
        self.cluster.kill_nodes(node_id)
        self.cluster.wipe_nodes(node_id)
        self.start_nodes(node_id)

    def reconfigure_node(self) -> None:
        node_id = self.random.choice(self.list_running())
        self.settings[node_id] = {"zone": f'"zone_{self.random.randrange(3)}"',
                                  "checkpoint_interval_seconds": str(self.random.choice([5, 10, 600])),
                                  "gateway_only": str(self.has_spare_node() and self.random.random() < 0.4).lower()}
        log_event(f"restarting node_id={node_id} with {self.settings[node_id]}")
        self.cluster.kill_nodes(node_id, signal_number=signal.SIGTERM)
        self.start_nodes(node_id)

    def restart_cluster(self) -> None:
        node_ids = self.list_running()
        self.cluster.kill_nodes(*node_ids, signal_number=self.random.choice([signal.SIGTERM, signal.SIGKILL]))
        self.start_nodes(*node_ids)

    def set_serving_count(self) -> None:
        self.serving_count = self.random.randint(1, max(3, len(self.list_holders())))
        log_event(f"serving_count={self.serving_count}")
        self.run_admin("serving-replicas", self.serving_count)

    def check_backup(self) -> None:
        saved_sequences = {name: source.ingest.saved_sequence for name, source in self.cluster.sources.items()}
        watermark = min(source.ingest.watermark for source in self.cluster.sources.values())
        status, output = run_backup(self.cluster, "--keep", 2, node_id=self.random.choice(self.list_running()))
        require(status == 0, output)
        with create_fault_cluster() as restored:
            restored.memory = "1g"
            status, output = run_command("restore", "--from", self.cluster.directory / "backups",
                                         "--to", restored.object_directory)
            next_sequences = parse_next_sequences(output)
            require(status == 0 and all(next_sequences[name] > saved_sequences[name] for name in saved_sequences),
                    f"{saved_sequences=} {output}")
            restored.start_nodes(1)
            restored.wait_until_ready(1)
            mismatch = self.cluster.find_mismatch(restored.query_at(1, watermark, DIGEST_QUERY))
            require(not mismatch, f"the restored cluster differs: {mismatch}")

    def check_transactions(self) -> None:
        """A REPEATABLE READ transaction keeps its snapshot while its gateway runs."""
        self.transactions = [entry for entry in self.transactions[-4:] if entry[0].poll() is None]
        node_id = self.random.choice(self.list_running())
        self.transactions.append((self.cluster.processes[node_id], self.cluster.open_connection(node_id)))
        self.transactions[-1][1].execute("BEGIN ISOLATION LEVEL REPEATABLE READ")
        for _, connection in self.transactions:
            mismatch = self.cluster.find_mismatch(connection.execute(DIGEST_QUERY))
            require(not mismatch, f"a transaction's result differs: {mismatch}")

    def check_health(self) -> None:
        node_ids = self.list_running()
        self.cluster.wait_until_ready(*node_ids)
        self.cluster.require_exact_result(*node_ids)
        wait_until(lambda: not self.cluster.execute_sql(
            self.random.choice(node_ids), "SELECT 1 FROM system.sources WHERE error IS NOT NULL").rows,
                   "system.sources has no error", 20)
        self.check_transactions()


def main() -> tuple[bool, str]:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--seconds", type=int, default=90)
    parser.add_argument("--initial-nodes", type=int, default=3)
    parser.add_argument("--upgrade", action="store_true", help="starts on release 0.3.0; each later start upgrades a node")
    parser.add_argument("--log-directory", type=Path, help="receives the nodes' logs after a failure")
    parser.add_argument("--control", action="store_true", help="runs no procedure")
    options = parser.parse_args()
    with create_fault_cluster(options.seed) as cluster:
        cluster.memory = "1g"
        operator = Operator(cluster, options.seed)
        cluster.launcher = get_earlier_launcher("LIVEMIRROR_0_3_0") if options.upgrade else LAUNCHER
        sources = cluster.start_cluster(options.initial_nodes, 4)
        cluster.launcher = LAUNCHER
        for source in sources:
            source.insert_rows(5000)
            source.start_stream(10, 0.05)
        checker = HistoryChecker(cluster, range(1, MAX_NODE_ID + 1), 0.1)
        deadline = time.monotonic() + options.seconds
        try:
            while len(operator.list_running()) < 3:
                operator.start_nodes(len(operator.list_running()) + 1)
            wait_until(lambda: all(len(cluster.get_node_ids(1, name, "log_node_ids")) >= 3 for name in cluster.sources),
                       "every source has three members")
            while time.monotonic() < deadline and not options.control:
                procedure = operator.random.choice([
                    *[operator.add_node, operator.remove_node, operator.reconfigure_node] * 3, operator.replace_disk,
                    operator.replace_disk, operator.restart_cluster, operator.set_serving_count, operator.check_backup])
                log_event(f"{procedure.__name__}: running={operator.list_running()}")
                procedure()
                operator.check_health()
            operator.check_health()
        except Exception:
            for node_id in operator.list_running():
                log_event(f"node_id={node_id}: {cluster.describe_sources(node_id)}")
            for name, source in cluster.sources.items():
                log_event(f"sender of {name}: status={source.ingest.process.poll()} {source.ingest.get_stderr()}")
            if options.log_directory:
                options.log_directory.mkdir(exist_ok=True)
                for path in cluster.directory.glob("*.log"):
                    shutil.copy(path, options.log_directory)
            raise
        return True, checker.require_valid_history()


run_main("random_operations", main)
