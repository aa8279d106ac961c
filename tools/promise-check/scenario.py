"""The steps of a run. Each fault is a method, and is followed by a wait for fresh answers from every node."""

import os
import random
import shutil
import signal
import subprocess
import time
from contextlib import contextmanager
from pathlib import Path

from change_generator import SCHEMA, TEMPORARY_SOURCE
from connector_faults import ConnectorFaults
from corruption import corrupt_account_files, invert_bytes
from event_log import get_time
from local_cluster import has_exited, is_ready, read_anonymous_bytes, wait_until
from partition_faults import PartitionFaults
from query_clients import RecordedSession
from snapshot_clients import read_named_snapshots
from sql_connection import SqlConnection
from workspace_clients import WORKSPACE_SCHEMA, read_entries

LARGE_TRANSACTION_CHANGE_COUNT = 150_000
SLOW_DISK_DELAY = "400ms"
SLOW_DISK_SECONDS = 30
INDEXED_COLUMNS = ["revision", "note"]


def read_thread_name(directory):
    try:
        return (directory / "comm").read_text()
    except OSError:
        return ""  # The thread has ended.


class Scenario(ConnectorFaults, PartitionFaults):
    def __init__(self, options, cluster, events, command_pipes, database_servers, kafka, network):
        self.options, self.cluster, self.events, self.command_pipes = options, cluster, events, command_pipes
        self.database_servers, self.kafka, self.network = database_servers, kafka, network
        self.sources = options.pushed_source_names
        self.unused_node_id = None  # A node that gets none of the scenario's own statements.
        self.random = random.Random(options.seed)
        self.has_priority_column = False

    def start_sender(self, source):
        self.command_pipes[source].send(None)

    def call_sender(self, source, method_name, *arguments):
        self.command_pipes[source].send((method_name, arguments))
        return self.command_pipes[source].recv()

    def choose_node(self):
        return self.random.choice([node for node in self.cluster.nodes if node["id"] != self.unused_node_id])

    def open_session(self, role, node=None):
        node = node or self.choose_node()
        return RecordedSession(self.events, node, role, self.options.statement_timeout)

    def fetch_rows(self, sql):
        with SqlConnection(self.choose_node()) as connection:
            return connection.fetch_rows(sql)

    def create_schema(self):
        def create_source(source):
            with SqlConnection(self.choose_node()) as connection:
                reply = connection.execute_sql(f"CREATE SOURCE {source} {self.database_servers[source].source_clause}")
            if reply.sqlstate and f"{source}.transaction does not exist" not in reply.message:
                raise RuntimeError(f"CREATE SOURCE {source} failed with sqlstate={reply.sqlstate}: {reply.message}")
            return not reply.sqlstate

        self.fetch_rows(SCHEMA + "".join(f"; CREATE SOURCE {source}" for source in self.sources))
        if self.options.indexes:
            self.create_indexes()
        if self.options.writable_tables:
            self.fetch_rows(WORKSPACE_SCHEMA)
        for source in self.database_servers:
            wait_until(lambda: create_source(source), f"topics of source={source}", interval_seconds=1)

    def create_indexes(self):
        self.fetch_rows(";".join(f"CREATE INDEX account_{name} ON account ({name})" for name in INDEXED_COLUMNS))

    def choose_leader(self, sources=None):
        """Returns one of sources, or of all modelled sources, and the node that leads it."""
        source = self.random.choice(sources or self.options.source_names)
        sql = f"SELECT leader_node_id FROM system.sources WHERE name = '{source}' AND leader_node_id IS NOT NULL"
        rows = []
        wait_until(lambda: rows.extend(self.fetch_rows(sql)) or rows, f"leader of source={source}")
        self.events.append_event("target", source=source, node=int(rows[0][0]))
        return source, next(node for node in self.cluster.nodes if node["id"] == int(rows[0][0]))

    @contextmanager
    def record_phase(self, name):
        print(time.strftime("%T"), name, flush=True)
        start_time = get_time()
        try:
            yield
        finally:
            self.events.append_event("phase", name=name, start_time=start_time)

    def probe_recovery(self):
        """Returns whether every node is ready and gives a fresh answer."""

        def is_recovered(node):
            if "pid" in node and has_exited(node):
                raise RuntimeError(f"node={node['id']} exited by itself; see {node['log_file']}")
            try:
                with self.open_session("recovery", node) as session:
                    return is_ready(node) and not session.run_query("stuck_count", 7, "200ms").sqlstate
            except OSError:
                return False

        start_time = get_time()
        if not all(map(is_recovered, self.cluster.nodes)):
            return False
        self.events.append_event("recovered", start_time=start_time)
        return True

    def wait_for_recovery(self):
        wait_until(self.probe_recovery, "fresh answer from every node", self.options.recovery_timeout)

    def record_statistics(self):
        sql = "SELECT sum(rewrite_count), sum(file_count), sum(index_bytes) FROM system.tables"
        sql += " WHERE source_name LIKE 'modelled%'"
        rewrite_count, file_count, index_bytes = (int(value or 0) for value in self.fetch_rows(sql)[0])
        self.events.append_event(
            "statistics", rewrite_count=rewrite_count, file_count=file_count, index_bytes=index_bytes
        )

    def record_disk_use(self):
        """Returns the bytes of the record with its cluster. du skips the files that are deleted while it runs."""
        result = subprocess.run(["du", "-sB1", self.options.record_directory], capture_output=True)
        byte_count = int(result.stdout.split()[0])
        self.events.append_event("disk", byte_count=byte_count)
        return byte_count

    def record_memory(self):
        for node in self.cluster.nodes + self.cluster.workers:
            fields = {"anonymous_bytes": read_anonymous_bytes(node) or 0, "bound_bytes": node["memory_bytes"]}
            self.events.append_event("memory", node=node["id"], **fields)

    def record_progress(self):
        """Records the cluster's own counters. They give the applied rate, and the memory of other machines' nodes."""
        sql = "SELECT name, leader_node_id, change_count, anomaly_count, lag_ms FROM system.sources"
        try:
            with SqlConnection(random.choice(self.cluster.nodes)) as connection:
                self.events.append_event("progress", rows=connection.fetch_rows(sql))
                sql = "SELECT node_id, memory_bytes FROM system.nodes WHERE memory_bytes IS NOT NULL"
                for node_id, memory_bytes in connection.fetch_rows(sql):
                    self.events.append_event("memory", node=int(node_id), anonymous_bytes=int(memory_bytes))
        except (OSError, RuntimeError):
            pass  # The node is down, so this sample is missing.

    def export_sources(self, watermarks, node=None):
        for source, watermark in watermarks.items():
            with self.open_session("saved_state", node) as session:
                session.change_settings(snapshot_sources=source, min_snapshot_timestamp=watermark)
                for name in ["counters", "account_export", "tag_export"]:
                    session.run_query(name)

    def read_saved_state(self, watermarks):
        """Reads each source at its acknowledged watermark, while no sender runs that could redeliver lost data."""
        for node in self.cluster.nodes:
            wait_until(lambda: is_ready(node), f"readiness of node={node['id']}", self.options.recovery_timeout)
        self.export_sources(watermarks)
        sql = "SELECT name, saved_sequence, watermark_micros, anomaly_count FROM system.sources"
        sql += " WHERE name LIKE 'modelled%'"
        for source, *values in self.fetch_rows(sql):
            saved_sequence, watermark, anomaly_count = map(int, values)
            self.events.append_event(
                "source_state",
                source=source,
                saved_sequence=saved_sequence,
                watermark=watermark,
                anomaly_count=anomaly_count,
            )

    def read_stored_results(self):
        """Reads the writable tables and the named snapshots on every node."""
        for node in self.cluster.nodes:
            with self.open_session("stored_results", node) as session:
                if self.options.writable_tables:
                    read_entries(session)
                if self.options.named_snapshots:
                    read_named_snapshots(session, self.options.record_directory)

    def kill_senders(self):
        """Returns each source's acknowledged watermark."""
        return {source: self.call_sender(source, "kill_ingest") for source in self.sources}

    def verify_saved_state(self, watermarks):
        self.read_saved_state(watermarks)
        for source in self.sources:
            self.call_sender(source, "start_ingest", self.random.choice([0, 3_000]))

    def get_backup_directory(self, node):
        return self.options.record_directory / f"data/disk-copy-{node['id']}"

    def back_up_disks(self):
        if not any("old_disk" in fault for fault in self.options.faults):
            return
        # Under the background load every node leads sources, and each copy takes gigabytes.
        for node in self.cluster.nodes[: 1 if self.options.background_rate else None]:
            if not self.get_backup_directory(node).exists():
                with self.pause_nodes([node]):
                    shutil.copytree(node["data_directory"], self.get_backup_directory(node))
                self.wait_for_recovery()

    def choose_old_disk_node(self):
        node = self.choose_leader()[1]
        return node if self.get_backup_directory(node).exists() else self.cluster.nodes[0]

    def restore_disk(self, node):
        shutil.rmtree(node["data_directory"])
        shutil.copytree(self.get_backup_directory(node), node["data_directory"])

    @contextmanager
    def pause_nodes(self, nodes):
        try:
            for node in nodes:
                self.events.append_event("outage", node=node["id"], is_pause=True)
                os.kill(node["pid"], signal.SIGSTOP)
            yield
        finally:
            for node in nodes:
                os.kill(node["pid"], signal.SIGCONT)

    def stop_nodes(self, nodes, signal_number=signal.SIGKILL):
        for node in nodes:
            self.events.append_event("outage", node=node["id"], is_pause=False)
        self.cluster.stop_nodes(nodes, signal_number)

    @contextmanager
    def restart_nodes(self, nodes, signal_number=signal.SIGKILL):
        self.stop_nodes(nodes, signal_number)
        yield
        self.cluster.start_nodes()

    def kill_leader(self):
        with self.restart_nodes([self.choose_leader()[1]]):
            time.sleep(2)

    def pause_leader(self):
        with self.pause_nodes([self.choose_leader()[1]]):
            time.sleep(4)

    def slow_disk(self):
        """Delays each write of a leader's write-ahead log, with strace."""
        node = self.choose_leader(self.options.postgres_source_names)[1]
        threads = Path(f"/proc/{node['pid']}/task").iterdir()
        thread_id = next(thread.name for thread in threads if read_thread_name(thread).startswith("log-write"))
        calls, trace_path = "/^(pwrite|f(data)?sync)", self.options.record_directory / "slow-disk.trace"
        command = ["strace", "-qq", "-o", trace_path, "-p", thread_id, f"--trace={calls}"]
        with subprocess.Popen([*command, f"--inject={calls}:delay_exit={SLOW_DISK_DELAY}"]) as process:
            start_time = get_time()
            time.sleep(SLOW_DISK_SECONDS)
            self.events.append_event("slow_disk", node=node["id"], start_time=start_time)
            process.terminate()
        if "DELAYED" not in trace_path.read_text():
            raise RuntimeError(f"strace delayed no write of node={node['id']}")

    def pause_store(self):
        start_time = get_time()
        self.cluster.store.process.send_signal(signal.SIGSTOP)
        time.sleep(8)
        self.cluster.store.process.send_signal(signal.SIGCONT)
        self.events.append_event("store_outage", start_time=start_time)

    def kill_worker(self):
        """The worker returns with an empty disk."""
        worker = self.random.choice(self.cluster.workers)
        with self.restart_nodes([worker]):
            shutil.rmtree(worker["data_directory"])

    def pause_worker(self):
        with self.pause_nodes([self.random.choice(self.cluster.workers)]):
            time.sleep(4)

    def recreate_indexes(self):
        self.fetch_rows(";".join(f"DROP INDEX account_{name}" for name in INDEXED_COLUMNS))
        self.create_indexes()

    def kill_two_nodes(self):
        with self.restart_nodes(self.random.sample(self.cluster.nodes, 2)):
            time.sleep(1)

    def pause_two_nodes(self):
        with self.pause_nodes(self.random.sample(self.cluster.nodes, 2)):
            time.sleep(3)

    def empty_disk(self):
        node = self.choose_leader()[1]
        with self.restart_nodes([node]):
            shutil.rmtree(node["data_directory"])
            os.mkdir(node["data_directory"])

    def old_disk(self):
        node = self.choose_old_disk_node()
        with self.restart_nodes([node]):
            self.restore_disk(node)

    def corrupt_log(self):
        node = self.choose_leader()[1]
        with self.restart_nodes([node]):
            for path in Path(node["data_directory"]).rglob("*.wal"):
                data = path.read_bytes()
                path.write_bytes(invert_bytes(data, [self.random.randrange(len(data) + 1) for _ in range(20)]))

    def restart_gracefully(self):
        for node in list(self.cluster.nodes):
            with self.restart_nodes([node], signal.SIGTERM):
                pass
            self.wait_for_recovery()

    def kill_all(self, old_disk_node=None):
        with self.restart_nodes(self.cluster.nodes):
            watermarks = self.kill_senders()
            if old_disk_node:
                self.restore_disk(old_disk_node)
        self.verify_saved_state(watermarks)

    def kill_all_with_old_disk(self):
        self.kill_all(self.choose_old_disk_node())

    def kill_leader_and_sender(self):
        source, node = self.choose_leader(self.sources)
        with self.restart_nodes([node]):
            self.call_sender(source, "kill_ingest")
            self.call_sender(source, "start_ingest", 3_000)

    def kill_in_large_transaction(self):
        source, node = self.choose_leader(self.sources)
        self.call_sender(source, "call_generator", "queue_large_transaction", LARGE_TRANSACTION_CHANGE_COUNT)
        time.sleep(0.15 + 0.2 * self.random.random())
        with self.restart_nodes([node]):
            time.sleep(1)

    def fail_transactions(self):
        for cause in ["killed", "incomplete_input", "invalid_value", "sequence_gap"]:
            self.call_sender(self.random.choice(self.sources), "send_failing_transaction", cause)
            self.wait_for_recovery()

    def stop_source(self):
        """Stops the source that some analysts exclude, and kills a node while the snapshot cannot advance."""
        self.call_sender(self.sources[0], "kill_ingest")
        time.sleep(5)
        self.kill_leader()
        self.call_sender(self.sources[0], "start_ingest", 10_000)

    def reload_table(self):
        self.call_sender(self.sources[0], "call_generator", "queue_tag_truncate")
        for source in self.options.direct_source_names:
            self.call_sender(source, "call_generator", "queue_tag_reload")
            self.fetch_rows(f"ALTER SOURCE {source} RELOAD TABLE tag")
        for source in self.sources[1:]:
            self.call_sender(source, "call_generator", "queue_tag_reload")
            with self.open_session("reload") as session:
                for _ in range(20):
                    session.run_query("all_tables")
                    time.sleep(0.02)
        time.sleep(1)
        for node in self.cluster.nodes:
            with self.open_session("reload", node) as session:
                session.change_settings(min_snapshot_timestamp=get_time())
                wait_until(lambda: not session.run_query("all_tables").sqlstate, "end of the reloads")

    def alter_table(self):
        if not self.has_priority_column:
            self.fetch_rows("ALTER TABLE account ADD COLUMN priority integer DEFAULT 5")
            self.has_priority_column = True
            for source in self.options.direct_source_names:
                with self.database_servers[source].open_connection() as connection:
                    connection.fetch_rows("ALTER TABLE account ADD COLUMN priority integer DEFAULT 5")
            for source in self.sources + self.options.direct_source_names:
                self.call_sender(source, "enable_priority_column")
            self.fetch_rows("ALTER TABLE account ALTER COLUMN revision TYPE bigint")
        # These names are reused, and no sender's log has their earlier columns.
        declarations = "".join(f", SET SOURCE {source} MIGRATED AT SEQUENCE 1" for source in self.sources)
        for default_value in self.random.sample(range(1_000), 3):
            self.fetch_rows(f"ALTER TABLE account ADD COLUMN added integer DEFAULT {default_value}{declarations}")
            time.sleep(0.3)
            self.fetch_rows(f"ALTER TABLE account RENAME COLUMN added TO renamed{declarations}")
            with self.open_session("definition") as session:
                # A Kafka source gets a new column only with a new snapshot.
                session.change_settings(excluded_sources=",".join(self.options.kafka_source_names))
                session.run_query("added_column_count", default_value)
                session.run_query("priority_total")
            self.fetch_rows("ALTER TABLE account DROP COLUMN renamed")

    def add_and_drop_source(self):
        def change_source(event_type, sql):
            start_time = get_time()
            self.fetch_rows(sql)
            self.events.append_event(event_type, start_time=start_time)

        def is_loaded():
            with self.open_session("staged") as session:
                session.change_settings(snapshot_sources=TEMPORARY_SOURCE)
                return not session.run_query("all_tables", staleness_hint="200ms").sqlstate

        self.fetch_rows(f"CREATE SOURCE {TEMPORARY_SOURCE} WITH (staged = true)")
        self.start_sender(TEMPORARY_SOURCE)
        wait_until(is_loaded, f"load of source={TEMPORARY_SOURCE}")
        change_source("source_activated", f"ALTER SOURCE {TEMPORARY_SOURCE} ACTIVATE")
        time.sleep(2)
        self.call_sender(TEMPORARY_SOURCE, "finish_input")
        self.fetch_rows(f"ALTER SOURCE {TEMPORARY_SOURCE} FINISH")
        self.wait_for_recovery()
        self.kill_leader()
        self.wait_for_recovery()
        change_source("source_dropped", f"DROP SOURCE {TEMPORARY_SOURCE}")

    def add_node(self):
        self.cluster.add_node()
        self.cluster.start_nodes()
        time.sleep(8)
        self.back_up_disks()

    def corrupt_whole_files(self):
        """Damages key columns too, so that the restore reads the damage."""
        corrupt_account_files(self, lambda: [index / 50 for index in range(1, 50)])

    def corrupt_one_block(self):
        corrupt_account_files(self, lambda: [self.random.uniform(0.5, 0.9)])
