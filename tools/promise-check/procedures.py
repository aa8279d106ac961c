"""The manual's procedures, step by step, each with one more fault in its middle."""

import base64
import os
import re
import shutil
import signal
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager

from event_log import get_time
from local_cluster import LocalCluster, is_ready, wait_until
from scenario import Scenario
from snapshot_clients import list_ready_snapshots

PROCEDURES = ["alter_table_with_kill", "add_node_with_kill", "drain_node", "back_up_and_restore"]
# These restart the senders with older sequences, which the background load does not support.
RESENDING_PROCEDURES = ["recover_lost_nodes", "recover_lost_disks", "put_back_store_copy"]
RESTORED_NODE_ID = 20
MIXED_RELEASE_SECONDS = 10


class ProcedureScenario(Scenario):
    @contextmanager
    def run_concurrently(self, function, *arguments):
        with ThreadPoolExecutor() as executor:
            future = executor.submit(function, *arguments)
            yield
            future.result()

    def run_http_command(self, node, *arguments):
        return self.cluster.run_command(
            *arguments, f"--server=127.0.0.1:{node['http_port']}", *self.options.tls_arguments
        )

    def interrupt_start(self):
        """Starts the stopped nodes, and kills the last one during its start."""
        self.cluster.launch_nodes()
        time.sleep(self.random.uniform(2, 8))
        with self.restart_nodes(self.cluster.nodes[-1:]):
            pass

    def alter_table_with_kill(self):
        node = self.choose_leader()[1]

        def kill_node():
            time.sleep(self.random.uniform(0, 0.3))
            self.stop_nodes([node])

        self.unused_node_id = node["id"]
        with self.run_concurrently(kill_node):
            self.alter_table()
        self.unused_node_id = None
        self.cluster.start_nodes()

    def add_node_with_kill(self):
        self.cluster.add_node()
        self.interrupt_start()
        self.back_up_disks()

    def drain_node(self):
        """Needs four nodes."""
        drained_node, killed_node, server_node = self.cluster.nodes[0], *self.random.sample(self.cluster.nodes[1:], 2)
        with self.run_concurrently(self.run_http_command, server_node, "admin", "drain", drained_node["id"]):
            time.sleep(self.random.uniform(1, 3))
            with self.restart_nodes([killed_node]):
                pass
        self.wait_for_recovery()
        self.cluster.remove_node(drained_node)
        self.stop_nodes([drained_node], signal.SIGTERM)
        shutil.rmtree(drained_node["data_directory"])

    def get_watermarks(self):
        return {source: self.call_sender(source, "get_watermark") for source in self.sources}

    def write_backup(self, server_node):
        self.run_http_command(server_node, "backup", "--to", self.cluster.store.get_location("backup"))

    def back_up_and_restore(self):
        watermarks = self.get_watermarks()
        server_node, killed_node = self.random.sample(self.cluster.nodes, 2)
        with self.run_concurrently(self.write_backup, server_node):
            time.sleep(self.random.uniform(1, 6))
            with self.restart_nodes([killed_node]):
                pass
        self.restore_backup(watermarks)

    def restore_backup(self, watermarks):
        """Reads a cluster that is restored from the newest backup, which must contain watermarks."""
        store = self.cluster.store
        self.cluster.run_command(
            "restore", "--from", store.get_location("backup"), "--to", store.get_location("restored")
        )
        restored = LocalCluster(self.options, store, "restored", [RESTORED_NODE_ID])
        try:
            restored.start_nodes()
            wait_until(lambda: is_ready(restored.nodes[0]), "restored node", self.options.recovery_timeout)
            with self.open_session("saved_state", restored.nodes[0]) as session:
                session.run_query("account_export")
            self.export_sources(watermarks, restored.nodes[0])
        finally:
            restored.stop_nodes(restored.nodes)
        shutil.rmtree(restored.nodes[0]["data_directory"])
        store.delete_prefix("restored")

    def upgrade_cluster(self):
        """Follows CHANGELOG.md. One node is killed instead of stopped, and another during its first start."""
        self.stop_nodes(self.cluster.nodes[:1])
        self.stop_nodes(self.cluster.nodes[1:], signal.SIGTERM)
        watermarks = self.kill_senders()
        secret_file = self.cluster.security_directory / "secret.key"
        if self.options.tls and not secret_file.exists():
            secret_file.write_bytes(base64.encodebytes(os.urandom(32)))
        self.cluster.program = self.options.livemirror
        self.interrupt_start()
        for source in self.sources:
            self.call_sender(source, "replace_program")
        self.verify_saved_state(watermarks)

    def upgrade_node_by_node(self):
        """Follows docs/restarts.md. The first upgraded node is killed, and the earlier release's backup is restored."""
        watermarks = self.get_watermarks()
        self.write_backup(self.cluster.nodes[0])
        self.cluster.program = self.options.livemirror
        for node in self.cluster.nodes:
            with self.restart_nodes([node], signal.SIGTERM):
                pass
            self.wait_for_recovery()
            if node is self.cluster.nodes[0]:
                with self.restart_nodes([node]):
                    pass
                self.wait_for_recovery()
            time.sleep(MIXED_RELEASE_SECONDS)
        for source in self.sources:
            self.call_sender(source, "kill_ingest")
            self.call_sender(source, "replace_program")
            self.call_sender(source, "start_ingest", 3_000)
        self.restore_backup(watermarks)

    def begin_data_loss(self):
        for source in self.sources:
            self.call_sender(source, "expect_data_loss")

    def recover_sources(self, *arguments):
        """Follows "Recovering sources" in docs/recovery.md from step 2, and kills the node that ran the command."""
        node = self.cluster.nodes[0]
        try:
            output = self.run_http_command(node, "admin", "recover", *arguments)
        except RuntimeError as error:
            option = re.search(r"--lost-nodes[ =]([\d,]*\d)", str(error))
            if not option:
                raise
            output = self.run_http_command(node, "admin", "recover", *arguments, f"--lost-nodes={option[1]}")
        print(output, flush=True)
        self.events.append_event("recovery_report", output=output)
        with self.restart_nodes([node]):
            pass
        sequences = dict(re.findall(r'source "(\w+)" continues from .*?at sequence (\d+)', output))
        for source in self.sources:
            self.call_sender(source, "resend_after_loss", int(sequences.get(source, 0)))
        for source in self.options.direct_source_names:
            wait_until(lambda: self.repair_database_source(source), f"repair of source={source}", interval_seconds=1)
        self.wait_for_recovery()
        self.read_stored_results()

    def wait_for_ready_snapshot(self, min_timestamp=0):
        def is_ready_snapshot_listed():
            names = list_ready_snapshots(self.options.record_directory)
            return any(int(name.removeprefix("at_")) > min_timestamp for name in names)

        if self.options.named_snapshots:
            wait_until(is_ready_snapshot_listed, f"ready snapshot after min_timestamp={min_timestamp}")

    def wait_for_pending_snapshot(self):
        """Returns shortly after a snapshot's creation, so that the lost transactions can precede its timestamp."""
        if self.options.named_snapshots:
            self.wait_for_ready_snapshot()
            sql = "SELECT name FROM system.snapshots WHERE state = 'pending'"
            wait_until(lambda: self.fetch_rows(sql), "pending snapshot", interval_seconds=0.3)
            time.sleep(self.random.uniform(0, 4))

    def repair_database_source(self, source):
        """Returns whether the source is current, or its repair has started."""
        sql = f"SELECT state, error, lag_ms < 500 FROM system.sources WHERE name = '{source}'"
        state, error, is_current = self.fetch_rows(sql)[0]
        if state == "paused" or "RELOAD" in (error or ""):
            self.fetch_rows(f"ALTER SOURCE {source} {'RESUME' if state == 'paused' else 'RELOAD'}")
            return True
        return is_current == "t"

    def erase_nodes(self, nodes):
        self.begin_data_loss()
        self.stop_nodes(nodes)
        for node in nodes:
            shutil.rmtree(node["data_directory"])

    def recover_lost_nodes(self):
        """The survivor is paused first, so that its log lacks saved transactions."""
        self.wait_for_pending_snapshot()
        with self.pause_nodes(self.cluster.nodes[:1]):
            time.sleep(3)
            self.erase_nodes(self.cluster.nodes[1:])
        time.sleep(2)
        self.recover_sources()

    def recover_lost_disks(self):
        self.wait_for_pending_snapshot()
        self.erase_nodes(self.cluster.nodes)
        self.cluster.start_nodes()
        self.recover_sources()

    def put_back_store_copy(self):
        store, prefix = self.cluster.store, self.cluster.prefix
        self.wait_for_ready_snapshot()
        with self.pause_nodes(self.cluster.nodes + self.cluster.workers):
            time.sleep(0.5)  # The store completes the requests that it has received.
            copy_time = get_time()
            objects = {key: store.read_object(key) for key in store.list_keys(prefix)}
        self.wait_for_recovery()
        time.sleep(30)  # Three checkpoints replace those of the copy.
        self.wait_for_ready_snapshot(copy_time)
        self.wait_for_pending_snapshot()
        self.begin_data_loss()
        nodes = self.cluster.nodes + self.cluster.workers
        with self.restart_nodes(nodes, signal.SIGTERM):
            self.events.append_event("put_back", copy_time=copy_time)
            store.delete_prefix(prefix)
            for key, data in objects.items():
                store.write_object(key, data)
            for node in nodes:  # With complete caches, the nodes would repair the store by themselves.
                shutil.rmtree(f"{node['data_directory']}/object-cache", ignore_errors=True)
        self.recover_sources("--from-checkpoint")
