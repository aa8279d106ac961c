"""A cluster under load with pushed, PostgreSQL, MySQL and Kafka sources, writable tables, a materialized view, an index, named snapshots,
a policy and a scan worker, and the comparison of all their rows with the databases and a model.
"""

import itertools
import random
import re
import threading
from collections import Counter
from collections.abc import Callable
from contextlib import ExitStack
from pathlib import Path
from types import SimpleNamespace

from procedures import parse_next_sequences, run_command
from secure_cluster import SecureCluster

import mysql_source
from cluster import LAUNCHER, encode_heartbeat, get_micros, require, wait_until
from debezium_source import Case, KafkaServers
from fault_cluster import DIGEST_QUERY, log_event
from pgwire import Result, Row, SqlError, parse_timestamp
from postgres_source import Database, Server, repeat_action

WORKER_ID, ACCOUNT_COUNT = 5, 3000
ACCOUNT_DEFINITIONS = (
    "CREATE TABLE account (id int PRIMARY KEY, balance bigint NOT NULL, price decimal(12, 2), opened date, note varchar(40))",
    "INSERT INTO account VALUES " + ", ".join(f"({index}, 0, {index}.25, '2020-02-29', 'né {index}')" for index in range(ACCOUNT_COUNT)),
    "CREATE TABLE transfer (id bigint PRIMARY KEY, amount int)",
    "CREATE TABLE empty_table (id int PRIMARY KEY, amount int)")
FEATURE_DEFINITIONS = (
    "CREATE ROLE analysts", "CREATE ROLE ana LOGIN PASSWORD 'ana-password' IN ROLE analysts", "GRANT SELECT (id, balance) ON account TO analysts",
    "CREATE SCHEMA reports AUTHORIZATION ana", "CREATE TABLE reports.bound AS SELECT 100 AS id", "GRANT SELECT ON reports.bound TO analysts",
    "ALTER TABLE account ENABLE ROW LEVEL SECURITY", "CREATE POLICY low_ids ON account TO analysts USING (id < (SELECT id FROM reports.bound))",
    "CREATE VIEW account_view AS SELECT id, balance, note FROM account WHERE id < 50", "GRANT SELECT ON account_view TO analysts",
    "CREATE INDEX ON account (balance)", "CREATE TABLE reports.ledger (id int PRIMARY KEY)", "CREATE TABLE reports.counter AS SELECT 0 AS total",
    "CREATE MATERIALIZED VIEW reports.digest AS SELECT _source AS name, count(*), sum(amount), max(sequence), snapshot_timestamp() FROM item GROUP BY 1")
BALANCE_QUERY = "SELECT _source, count(*), sum(balance) FROM account GROUP BY 1"
DATABASE_TABLES = ("account", "transfer", "empty_table")


class FeatureCluster(SecureCluster):
    def __init__(self, exit_stack: ExitStack, security_directory: Path | None = None) -> None:
        super().__init__(exit_stack, 1, security_directory)
        self.memory, self.node_ids = "1g", [1, 2, 3]

    def write_config(self, node_id: int) -> Path:
        path = super().write_config(node_id)
        path.write_text("scan_worker = true\n" * (node_id == WORKER_ID) + path.read_text())
        return path

    def query_with_retries(self, node_id: int, *statements: str, timeout: float = 90) -> Result:
        results: list[Result] = []
        try:
            wait_until(lambda: results.append(self.execute_sql(node_id, *statements)) or True, f"{node_id=} answers {statements=}", timeout)
        except AssertionError:
            self.print_diagnostics()
            raise
        return results[0]

    def print_diagnostics(self) -> None:
        lines = [f"{path.name} {line}" for path in self.directory.glob("node-*.log") for line in path.read_text().splitlines()
                 if re.search("ERROR|WARN|Exception", line)]
        for line in list({re.sub(r"\d+", "", line): line for line in lines}.values())[-25:]:
            log_event(line[:400])
        log_event(self.describe_sources(self.node_ids[0]))


class Workload:
    def __init__(self, cluster: FeatureCluster, exit_stack: ExitStack) -> None:
        self.cluster, self.exit_stack = cluster, exit_stack
        self.databases: dict = {}
        self.kafka_cases: list[Case] = []
        self.write_lock, self.write_ids = threading.Lock(), itertools.count(1)
        self.confirmed_ids: list[int] = []
        self.snapshot_rows: dict[str, Counter[Row]] = {}
        self.violations: list[str] = []
        self.counts: Counter[str] = Counter()
        self.load_stack = exit_stack.enter_context(ExitStack())

    def create_direct_sources(self) -> None:
        postgres = Server(self.cluster.directory / "postgres", 18)
        self.exit_stack.callback(postgres.remove_server)
        postgres.initialize_directory()
        postgres.start_server()
        mysql = mysql_source.MysqlServer(self.cluster.directory / "mysql", "8.4", "--sync-binlog=1", "--innodb-flush-log-at-trx-commit=1")
        self.exit_stack.callback(mysql.remove_server)
        mysql.start_server()
        mysql.execute_sql("CREATE DATABASE shop")
        east, west = Database(postgres, "postgres"), mysql_source.MysqlDatabase(mysql, "shop")
        east.execute_sql(*ACCOUNT_DEFINITIONS, "CREATE PUBLICATION mirror FOR ALL TABLES")
        west.execute_sql(*ACCOUNT_DEFINITIONS)
        self.databases |= {"direct_postgres": east, "direct_mysql": west}
        self.cluster.execute_sql(1, f"CREATE SOURCE direct_postgres FROM POSTGRES '{east.format_url()}' PUBLICATION 'mirror' WITH (heartbeat_interval_ms = 100)")
        self.cluster.execute_sql(1, f"CREATE SOURCE direct_mysql FROM MYSQL '{west.format_url()}' WITH (heartbeat_interval_ms = 100)")

    def create_kafka_sources(self) -> None:
        self.kafka = KafkaServers(self.cluster.directory / "kafka", self.exit_stack, {}, {"offset.flush.interval.ms": 1000})
        self.kafka.start_servers()
        parent = SimpleNamespace(temporary_directory=self.cluster.directory)
        postgres, mysql = self.kafka_cases = [Case(name, parent, self.kafka, self.exit_stack, True) for name in ("kafka_postgres", "kafka_mysql")]
        postgres.create_postgres(*ACCOUNT_DEFINITIONS)
        mysql.create_mysql(*ACCOUNT_DEFINITIONS)
        for case in self.kafka_cases:
            self.databases[case.name] = case.database
            case.start_connector()
            case.wait_for_stream()
            url = self.kafka.format_url(case.name)
            self.cluster.execute_sql(1, f"CREATE SOURCE {case.name} FROM KAFKA '{url}' {case.format_source_options(self.cluster.launcher != LAUNCHER)}")

    def start_workload(self, has_kafka: bool = True) -> None:
        for source in self.cluster.start_cluster(source_count=1):
            source.insert_rows(20_000)
            source.start_stream(10, 0.1)
        self.cluster.start_nodes(WORKER_ID)
        self.create_direct_sources()
        if has_kafka:
            self.create_kafka_sources()
        self.cluster.query_with_retries(1, f"SET min_snapshot_timestamp = '{get_micros()}'", BALANCE_QUERY)
        for statement in FEATURE_DEFINITIONS:
            self.cluster.execute_sql(1, statement)
        self.start_clients()

    def start_clients(self) -> None:
        for action, interval in ((self.write_transfers, 0.2), (self.write_ledger, 0.3), (self.refresh_view, 3), (self.check_invariants, 0.5)):
            self.load_stack.enter_context(repeat_action(lambda action=action: self.count_outcome(action), interval))

    def count_outcome(self, action: Callable[[], None]) -> None:
        try:
            action()
            self.counts[action.__name__] += 1
        except SqlError as error:
            kind = f"{action.__name__}:{error.sqlstate}"
            self.counts[kind] += 1
            if self.counts[kind] == 1:
                log_event(f"{kind} {error}")
            if error.sqlstate.startswith("XX"):
                self.violations.append(f"{kind} {error}")

    def write_transfers(self) -> None:
        with self.write_lock:
            for database in self.databases.values():
                payer, payee, amount = random.sample(range(ACCOUNT_COUNT), 3)
                write_id = next(self.write_ids)
                database.execute_sql("BEGIN", f"UPDATE account SET balance = balance - {amount} WHERE id = {payer}",
                                     f"INSERT INTO transfer VALUES ({write_id}, {amount})", f"DELETE FROM transfer WHERE id = {random.randrange(write_id)}",
                                     f"UPDATE account SET balance = balance + {amount} WHERE id = {payee}", "COMMIT")

    def write_ledger(self) -> None:
        write_id = next(self.write_ids)
        self.cluster.execute_sql(random.choice(self.cluster.node_ids), "BEGIN", f"INSERT INTO reports.ledger VALUES ({write_id})",
                                 "UPDATE reports.counter SET total = total + 1", "COMMIT")
        self.confirmed_ids.append(write_id)

    def refresh_view(self) -> None:
        self.cluster.execute_sql(random.choice(self.cluster.node_ids), "REFRESH MATERIALIZED VIEW reports.digest")

    def check_balances(self, rows: list[Row]) -> None:
        if sorted(rows) != [(name, str(ACCOUNT_COUNT), "0") for name in sorted(self.databases)]:
            self.violations.append(f"balances={rows}")

    def check_invariants(self) -> None:
        node_id, setting = random.choice(self.cluster.node_ids), f"SET scan_stripe_rows = {random.choice((0, 4096))}"
        if mismatch := self.cluster.find_mismatch(self.cluster.execute_sql(node_id, setting, DIGEST_QUERY)):
            self.violations.append(f"{node_id=} {mismatch}")
        self.check_balances(self.cluster.execute_sql(node_id, setting, BALANCE_QUERY).rows)

    def create_snapshot(self, name: str) -> None:
        with self.cluster.open_connection(self.cluster.node_ids[0], 90) as connection:
            connection.execute("SET statement_timeout = '80s'")
            connection.execute(f"CREATE SNAPSHOT {name}")
        self.snapshot_rows[name] = self.read_snapshot(self.cluster, self.cluster.node_ids[0], name)

    def read_snapshot(self, cluster: FeatureCluster, node_id: int, name: str) -> Counter[Row]:
        return Counter(row for table in ("item", *DATABASE_TABLES)
                       for row in cluster.query_with_retries(node_id, f"SET snapshot_name = '{name}'", f"SELECT _source, * FROM {table}").rows)

    def check_features(self, cluster: FeatureCluster, node_id: int, expected_ids: list[int], snapshot_names: list[str]) -> None:
        rows = cluster.query_with_retries(node_id, "SELECT id, total FROM reports.counter LEFT JOIN reports.ledger ON true").rows
        actual_ids = {int(row[0]) for row in rows if row[0]}
        require(actual_ids >= set(expected_ids) and int(rows[0][1]) == len(rows if actual_ids else ()),
                f"{node_id=} missing_ids={set(expected_ids) - actual_ids} total={rows[0][1]} row_count={len(rows)}")
        (name, *digest, timestamp), = cluster.query_with_retries(node_id, "TABLE reports.digest").rows
        require(tuple(map(int, digest)) == cluster.sources[name].get_digest(parse_timestamp(timestamp)), f"{node_id=} materialized view {digest=}")
        for name in snapshot_names:
            require(self.read_snapshot(cluster, node_id, name) == self.snapshot_rows[name], f"{node_id=} snapshot={name} has changed")
        for sql, expected_count in (("SELECT count(id) FROM account", 100), ("SELECT count(*) FROM account_view", 50)):
            rows = cluster.query_with_retries(node_id, "SET ROLE ana", sql).rows
            require(rows == [(str(expected_count * len(self.databases)),)], f"{node_id=} role=ana {sql=} {rows=}")
        rows = cluster.query_with_retries(node_id, "SELECT (SELECT sum(id) FROM account WHERE balance BETWEEN 100 AND 130), "
                                                   "(SELECT sum(id) FROM account WHERE balance + 0 * id BETWEEN 100 AND 130)").rows
        require(rows[0][0] == rows[0][1], f"{node_id=} index and scan differ: {rows=}")
        self.check_balances(cluster.query_with_retries(node_id, BALANCE_QUERY).rows)
        require(not self.violations, f"violations={self.violations[:2]}")

    def compare_rows(self, cluster: FeatureCluster, excluded_names: tuple[str, ...] = ()) -> None:
        with self.write_lock:
            source = cluster.sources["shard_1"]
            source.stop_stream()
            source.start_stream(0, 0.1)
            settings = f"SET min_snapshot_timestamp = '{get_micros()}'", f"SET excluded_sources = '{','.join(excluded_names)}'"
            expected = {"SELECT id, amount FROM item": [(str(row_id), str(amount)) for row_id, amount in source.amounts.items()]}
            for table in DATABASE_TABLES:
                expected[f"SELECT _source, * FROM {table}"] = [(name, *row) for name, database in self.databases.items() if name not in excluded_names
                                                               for row in database.execute_sql(f"SELECT * FROM {table}")]
            for node_id, (sql, expected_rows) in itertools.product(cluster.node_ids, expected.items()):
                rows = cluster.query_with_retries(node_id, *settings, sql).rows
                require(Counter(rows) == Counter(expected_rows),
                        f"{node_id=} {sql=} missing={list(set(expected_rows) - set(rows))[:2]} extra={list(set(rows) - set(expected_rows))[:2]}")
            source.stop_stream()
            source.start_stream(10, 0.1)

    def check_cluster(self, excluded_names: tuple[str, ...] = ()) -> None:
        self.compare_rows(self.cluster, excluded_names)
        for node_id in self.cluster.node_ids:
            self.check_features(self.cluster, node_id, list(self.confirmed_ids), list(self.snapshot_rows))
        log_event(f"all rows are equal on node_ids={self.cluster.node_ids}: {dict(self.counts)}")

    def create_backup(self, launcher: str = LAUNCHER) -> SimpleNamespace:
        backup = SimpleNamespace(expected_ids=list(self.confirmed_ids), snapshot_names=list(self.snapshot_rows), launcher=launcher)
        status, output = self.cluster.run_http_command(self.cluster.node_ids[0], "backup", "--to", self.cluster.directory / "backups", launcher=launcher)
        require(status == 0, f"backup failed: {output}")
        backup.name = re.findall(r"Backup (\S+) has", output)[0]
        return backup

    def check_restore(self, backup: SimpleNamespace) -> None:
        """Restore on one node, check the cut, and continue all sources. The original cluster must be stopped."""
        with ExitStack() as exit_stack:
            restored = FeatureCluster(exit_stack, self.cluster.security_directory)
            restored.sources, restored.node_ids = self.cluster.sources, [1]
            status, output = run_command("restore", "--from", self.cluster.directory / "backups", "--to", restored.object_directory, "--backup", backup.name)
            require(status == 0, f"restore failed: {output}")
            restored.start_nodes(1)
            cut = parse_timestamp(re.findall(r"snapshot timestamp (\S+Z)", output)[0])
            result = restored.query_with_retries(1, f"SET min_snapshot_timestamp = '{cut}'", DIGEST_QUERY)
            require(result.get_snapshot() == cut and not restored.find_mismatch(result), f"backup={backup.name} {cut=} {result=}")
            self.check_features(restored, 1, backup.expected_ids, backup.snapshot_names)
            source = restored.sources["shard_1"]
            source.cluster = restored
            source.restart_sender(parse_next_sequences(output)["shard_1"])
            source.ingest.send(encode_heartbeat(source.advance_clock()))
            for name in self.databases:
                restored.execute_sql(1, f"ALTER SOURCE {name} RESUME")
            self.compare_rows(restored)
            self.check_features(restored, 1, backup.expected_ids, backup.snapshot_names)
            log_event(f"backup={backup.name} is restored and current")
