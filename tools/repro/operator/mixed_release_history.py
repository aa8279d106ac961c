#!/usr/bin/env python3
"""Upgrades a loaded 0.3.0 cluster with pushed and PostgreSQL sources, views, roles and a backup, node by node under load.

After each step it runs seeded faults, admin commands and migrations of the PostgreSQL shards, and compares every row on every node.
At the end it restores the backups from before, during and after the upgrade, and continues all sources into them.
--secure adds a security_directory. --control runs the release under test from the start.
"""

import argparse
import random
import re
import signal
import threading
import time
from contextlib import ExitStack

from procedures import get_earlier_launcher, parse_next_sequences, run_command
from secure_cluster import SecureCluster, SecureConnection, create_security_directory

import cluster as cluster_module
from cluster import LAUNCHER, encode_heartbeat, get_micros, require, run_main, wait_until
from fault_cluster import SQL_OFFSET, HistoryChecker, log_event
from pgwire import Result, SqlError, parse_timestamp
from postgres_source import Database, Server, repeat_action

OPERATIONS = ("kill_node", "pause_node", "isolate_node", "replace_disk", "restart_cluster", "set_serving_count", "replace_node",
              "recover_sources", "reload_table")
parser = argparse.ArgumentParser(description=__doc__)
parser.add_argument("--seed", type=int, default=1)
parser.add_argument("--operation-count", type=int, default=2, help="after each step that leaves the releases mixed")
parser.add_argument("--operations", nargs="+", choices=OPERATIONS, default=OPERATIONS)
parser.add_argument("--postgres", type=int, choices=(15, 18), default=18)
parser.add_argument("--secure", action="store_true")
parser.add_argument("--control", action="store_true")
OPTIONS = parser.parse_args()
EARLIER_LAUNCHER = LAUNCHER if OPTIONS.control else get_earlier_launcher("LIVEMIRROR_0_3_0")
ACCOUNT_COUNT, MAX_NODE_ID = 5000, 5
SHARD_DEFINITIONS = (
    "CREATE TYPE tier AS ENUM ('low', 'high')",
    "CREATE TABLE account (id int PRIMARY KEY, balance bigint, tier tier, tags text[], note varchar(40), doubled bigint GENERATED ALWAYS AS (balance * 2) STORED)",
    f"INSERT INTO account SELECT n, 0, 'low', ARRAY['t' || n], md5(n::text) FROM generate_series(1, {ACCOUNT_COUNT}) n",
    "CREATE TABLE transfer (id bigserial, bucket int, amount int, PRIMARY KEY (id, bucket)) PARTITION BY RANGE (bucket)",
    "CREATE TABLE transfer_0 PARTITION OF transfer FOR VALUES FROM (0) TO (1)",
    "CREATE PUBLICATION mirror FOR ALL TABLES")
MIGRATIONS = (
    ("ALTER TABLE account ADD COLUMN added_{0} int DEFAULT {0}",),
    ("ALTER TABLE account ADD COLUMN first_{0} text", "UPDATE account SET first_{0} = note WHERE id = 7", "ALTER TABLE account RENAME first_{0} TO second_{0}"),
    ("ALTER TABLE account ADD COLUMN dropped_{0} text", "ALTER TABLE account DROP COLUMN dropped_{0}"),
    ("ALTER TYPE tier ADD VALUE 'tier_{0}'", "UPDATE account SET tier = 'tier_{0}' WHERE id = {0}"),
    ("CREATE TABLE transfer_{0} PARTITION OF transfer FOR VALUES FROM ({0}) TO ({0} + 1)",
     "INSERT INTO transfer (bucket, amount) SELECT {0}, n FROM generate_series(1, 500) n", "DROP TABLE transfer_{0}"),
    ("CREATE TABLE extra_{0} (id int PRIMARY KEY, amount int)", "INSERT INTO extra_{0} VALUES (1, 2)", "ALTER TABLE extra_{0} ALTER amount TYPE bigint"),
    ("CREATE TABLE initial_{0} (id int PRIMARY KEY)", "INSERT INTO initial_{0} VALUES (1)", "ALTER TABLE initial_{0} RENAME TO renamed_{0}"),
    ("TRUNCATE transfer",))
VIEWS = {"account_view": "SELECT id, balance, tier, tags FROM account WHERE balance <> 0",
         "nested_view": "SELECT id, abs(balance) AS magnitude FROM account_view"}
BALANCE_QUERY = "SELECT count(*), sum(balance), sum(doubled) FROM account GROUP BY _source"
EXPECTED_BALANCES = [(str(ACCOUNT_COUNT), "0", "0")] * 2


def query_with_retries(cluster: SecureCluster, node_id: int, timestamp: int, sql: str) -> Result:
    results: list[Result] = []
    wait_until(lambda: results.append(cluster.query_at(node_id, timestamp, sql)) or True, f"{node_id=} answers {sql=}", 75)
    return results[0]


def print_diagnostics(cluster: SecureCluster) -> None:
    for path in sorted(cluster.directory.glob("node-*.log")):
        lines = [line for line in path.read_text().splitlines() if re.search("ERROR|WARN|Exception", line)]
        for line in list({re.sub(r"\d+", "", line): line for line in lines}.values())[-10:]:
            log_event(f"{path.name} {line}")
    log_event(cluster.describe_sources(min(cluster.processes)))


class UpgradeHistory:
    def __init__(self, cluster: SecureCluster, server: Server) -> None:
        self.cluster, self.random = cluster, random.Random(OPTIONS.seed)
        self.shards = [Database(server, name) for name in ("east", "west")]
        self.upgraded_ids: set[int] = set()
        self.write_lock = threading.Lock()
        self.backup_names: list[str] = []
        self.wrong_balances: list[object] = []
        self.migration_count, self.last_node_id = 0, 3
        for shard in self.shards:
            Database(server, "postgres").execute_sql(f"CREATE DATABASE {shard.name}")
            shard.execute_sql(*SHARD_DEFINITIONS, *(f"CREATE VIEW {name} AS {query}" for name, query in VIEWS.items()))
            cluster.execute_sql(1, f"CREATE SOURCE {shard.name} FROM POSTGRES '{shard.format_url()}' PUBLICATION 'mirror' WITH (heartbeat_interval_ms = 50)")
        self.connections = [cluster.exit_stack.enter_context(shard.open_connection()) for shard in self.shards]
        cluster.execute_sql(1, *(f"CREATE VIEW {name} AS {query}" for name, query in VIEWS.items()),
                            "CREATE USER analyst PASSWORD 'analyst-password'", "GRANT SELECT ON nested_view TO analyst")

    def write_transfers(self) -> None:
        with self.write_lock:
            for connection in self.connections:
                payer, payee, amount = random.sample(range(1, ACCOUNT_COUNT), 3)
                connection.execute(f"UPDATE account SET balance = balance - {amount} WHERE id = {payer}; "
                                   f"UPDATE account SET balance = balance + {amount} WHERE id = {payee}; "
                                   f"INSERT INTO transfer (bucket, amount) VALUES (0, {amount})")

    def check_balances(self) -> None:
        try:
            rows = self.cluster.execute_sql(random.choice(list(self.cluster.processes)), BALANCE_QUERY).rows
        except (OSError, SqlError):
            return
        if rows != EXPECTED_BALANCES:
            self.wrong_balances.append(rows)

    def compare_rows(self, cluster: SecureCluster) -> None:
        tables = self.shards[0].execute_sql("SELECT relname FROM pg_class WHERE relnamespace = 'public'::regnamespace "
                                            "AND relkind IN ('r', 'p', 'v') AND NOT relispartition")
        with self.write_lock:
            for source in cluster.sources.values():
                source.stop_stream()
                source.start_stream(0, 0.05)
            timestamp = get_micros()
            expected = {"SELECT _source, id, amount FROM item": [
                (name, str(row_id), str(amount)) for name, source in cluster.sources.items() for row_id, amount in source.amounts.items()]}
            for table, in tables:
                expected[f"SELECT * FROM {table}"] = [row for shard in self.shards for row in shard.execute_sql(f"SELECT * FROM {table}")]
            for node_id in cluster.processes:
                for sql, expected_rows in expected.items():
                    rows = query_with_retries(cluster, node_id, timestamp, sql).rows
                    require(len(rows) == len(expected_rows) and set(rows) == set(expected_rows),
                            f"{node_id=} {sql=} missing={list(set(expected_rows) - set(rows))[:2]} extra={list(set(rows) - set(expected_rows))[:2]}")
                if cluster.tls_context:
                    with SecureConnection(cluster.get_port(node_id, SQL_OFFSET), cluster.tls_context, "analyst", "analyst-password") as connection:
                        connection.execute("SELECT count(*) FROM nested_view")
        require(not self.wrong_balances, f"a query saw part of a transfer: {self.wrong_balances[:1]}")
        for source in cluster.sources.values():
            source.stop_stream()
            source.start_stream(20, 0.03)

    def start_nodes(self, *node_ids: int) -> None:
        for node_id in node_ids:
            self.cluster.launcher = LAUNCHER if node_id in self.upgraded_ids else EARLIER_LAUNCHER
            self.cluster.start_nodes(node_id)

    def run_command(self, *arguments: object, excluded_id: int = 0) -> str:
        node_id = self.random.choice([node_id for node_id in self.cluster.processes if node_id != excluded_id])
        launcher = LAUNCHER if self.random.choice(list(self.cluster.processes)) in self.upgraded_ids else EARLIER_LAUNCHER
        status, output = self.cluster.run_http_command(node_id, *arguments, launcher=launcher)
        if status != 0 and (refusal := re.search(r"nothing was recovered: nodes \[(\d+)[\d, ]*\] run an earlier release", output)):
            # An upgraded node asks for the rest of the upgrade, which would end the mixed history. No lost node returns here.
            node_id = int(refusal[1])
            status, output = self.cluster.run_http_command(node_id, *arguments, launcher=launcher)
        require(status == 0, f"{arguments=} failed on {node_id=} with {launcher=}: {output}")
        return output

    def make_backup(self) -> None:
        self.backup_names += re.findall(r"Backup (\S+) has", self.run_command("backup", "--to", self.cluster.directory / "backups"))

    def migrate_shards(self) -> None:
        self.migration_count += 1
        for statement in self.random.choice(MIGRATIONS):
            log_event(statement.format(self.migration_count))
            for shard in self.shards:
                with self.write_lock:
                    shard.execute_sql(statement.format(self.migration_count))
            # A connector of release 0.3.0 notices DDL late.
            time.sleep(1.5)

    def kill_node(self, node_id: int) -> None:
        self.cluster.kill_nodes(node_id)
        self.migrate_shards()
        self.start_nodes(node_id)

    def pause_node(self, node_id: int) -> None:
        self.cluster.processes[node_id].send_signal(signal.SIGSTOP)
        self.migrate_shards()
        self.cluster.processes[node_id].send_signal(signal.SIGCONT)

    def isolate_node(self, node_id: int) -> None:
        self.cluster.blocked_links.update(link for link in self.cluster.peer_proxy_ports if node_id in link)
        self.migrate_shards()
        self.cluster.blocked_links.clear()

    def replace_disk(self, node_id: int) -> None:
        self.cluster.kill_nodes(node_id)
        self.cluster.wipe_nodes(node_id)
        self.start_nodes(node_id)

    def restart_cluster(self, _: int) -> None:
        self.cluster.kill_nodes(*self.cluster.processes)
        self.start_nodes(*self.cluster.processes)

    def set_serving_count(self, _: int) -> None:
        self.run_command("admin", "serving-replicas", self.random.choice((2, 3)))

    def replace_node(self, node_id: int) -> None:
        if self.last_node_id == MAX_NODE_ID:
            return
        self.last_node_id += 1
        if node_id in self.upgraded_ids:
            self.upgraded_ids.add(self.last_node_id)
        if self.random.random() < 0.5:
            self.cluster.kill_nodes(node_id)
        self.start_nodes(self.last_node_id)
        self.cluster.wait_for_sql(self.last_node_id)
        self.run_command("admin", "drain", node_id, excluded_id=node_id)
        self.cluster.kill_nodes(node_id, signal_number=signal.SIGTERM)
        del self.cluster.processes[node_id]

    def recover_sources(self, node_id: int) -> None:
        """Lose node_id and restart another node, which loses no saved transaction."""
        restarted_id = self.random.choice([other_id for other_id in self.cluster.processes if other_id != node_id])
        self.cluster.kill_nodes(node_id, restarted_id)
        self.start_nodes(restarted_id)
        self.cluster.wait_for_sql(restarted_id)
        self.run_command("admin", "recover", "--lost-nodes", node_id, excluded_id=node_id)
        # Giving up the last node of release 0.3.0 can complete the upgrade.
        if self.cluster.processes.keys() - self.upgraded_ids == {node_id}:
            self.upgraded_ids.add(node_id)
        self.replace_disk(node_id)
        wait_until(lambda: all(len(self.cluster.get_node_ids(restarted_id, name, "log_node_ids")) == 3
                               for name in (*self.cluster.sources, "east", "west")), "each source has three members", 90)

    def reload_table(self, node_id: int) -> None:
        self.cluster.execute_sql(node_id, f"ALTER SOURCE east RELOAD {self.random.choice(('', 'TABLE account'))}")

    def check_restore(self, name: str) -> None:
        with ExitStack() as exit_stack:
            restored = SecureCluster(exit_stack, OPTIONS.seed, self.cluster.security_directory)
            restored.sources = self.cluster.sources
            status, output = run_command("restore", "--from", self.cluster.directory / "backups", "--to", restored.object_directory, "--backup", name)
            require(status == 0, f"restore failed: {output}")
            restored.start_nodes(1)
            exit_stack.callback(print_diagnostics, restored)
            cut = parse_timestamp(re.findall(r"snapshot timestamp (\S+Z)", output)[0])
            balances = query_with_retries(restored, 1, cut, BALANCE_QUERY)
            require(balances.rows == EXPECTED_BALANCES and balances.get_snapshot() == cut, f"backup={name} {cut=} {balances=}")
            require(not (mismatch := restored.find_mismatch(restored.query_at(1, cut))), f"backup={name} {mismatch}")
            for source_name, next_sequence in parse_next_sequences(output).items():
                source = restored.sources[source_name]
                source.cluster = restored
                source.restart_sender(next_sequence)
                source.ingest.send(encode_heartbeat(source.advance_clock()))
            restored.execute_sql(1, *(f"ALTER SOURCE {shard.name} RESUME" for shard in self.shards))
            self.compare_rows(restored)


def main() -> tuple[bool, str]:
    random.seed(OPTIONS.seed)
    with ExitStack() as exit_stack:
        cluster = SecureCluster(exit_stack, OPTIONS.seed, create_security_directory(exit_stack, EARLIER_LAUNCHER) if OPTIONS.secure else None)
        server = Server(cluster.directory / "postgres", OPTIONS.postgres)
        exit_stack.callback(server.remove_server)
        server.initialize_directory()
        server.start_server()
        cluster.launcher = cluster_module.LAUNCHER = EARLIER_LAUNCHER
        cluster.enable_peer_proxies(MAX_NODE_ID)
        for source in cluster.start_cluster(source_count=2):
            source.insert_rows(10000)
            source.start_stream(20, 0.03)
        exit_stack.callback(print_diagnostics, cluster)
        cluster_module.LAUNCHER = LAUNCHER
        cluster.sources["shard_2"].restart_sender(1)
        history = UpgradeHistory(cluster, server)
        with repeat_action(history.write_transfers, 0.02), repeat_action(history.check_balances, 0.1):
            history.compare_rows(cluster)
            checker = HistoryChecker(cluster, range(1, MAX_NODE_ID + 1), 0.2)
            history.make_backup()
            while earlier_ids := sorted(cluster.processes.keys() - history.upgraded_ids):
                node_id = history.random.choice(earlier_ids)
                cluster.kill_nodes(node_id, signal_number=signal.SIGTERM)
                history.upgraded_ids.add(node_id)
                history.start_nodes(node_id)
                cluster.wait_until_ready(*cluster.processes)
                log_event(f"upgraded_ids={history.upgraded_ids} {cluster.describe_sources(node_id)}")
                history.migrate_shards()
                history.compare_rows(cluster)
                for operation in history.random.choices(OPTIONS.operations, k=OPTIONS.operation_count if earlier_ids[1:] else 0):
                    node_id = history.random.choice(list(cluster.processes))
                    log_event(f"{operation=} {node_id=}")
                    getattr(history, operation)(node_id)
                    cluster.wait_until_ready(*cluster.processes)
                    history.compare_rows(cluster)
                if len(earlier_ids) < 3:
                    history.make_backup()
        summary = checker.require_valid_history()
        cluster.stop_processes()
        for name in history.backup_names:
            history.check_restore(name)
        return True, f"restore_count={len(history.backup_names)} migration_count={history.migration_count} {summary}"


run_main("mixed_release_history", main)
