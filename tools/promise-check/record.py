#!/usr/bin/env python3
"""Records what every client sends and receives while a cluster has faults under load."""

import itertools
import multiprocessing
import os
import shutil
import signal
import sys
import threading
import time
import traceback
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack

from background_load import BackgroundLoad
from change_generator import TEMPORARY_SOURCE
from database_writer import DatabaseWriter
from event_log import EventLog
from external_cluster import ExternalCluster, observe_external_faults
from kafka_source import KafkaServers
from local_cluster import LocalCluster
from mysql_source import MysqlServer
from object_stores import DirectoryStore, S3Store
from options import parse_options
from partitions import PrivateNetwork
from postgres_source import PostgresServer
from procedures import ProcedureScenario
from query_clients import QueryClient, run_clients
from sender import Sender
from snapshot_clients import SnapshotClient
from workspace_clients import WorkspaceClient

DATABASE_PORT_OFFSET = 90
FEATURES = ["indexes", "scan_workers", "writable_tables", "named_snapshots"]
# (the option that enables them, the class, the roles of one process, the client count of each role)
CLIENT_GROUPS = [
    (None, QueryClient, ["probe"], 4),
    (None, QueryClient, ["dashboard", "analyst"], 4),
    (None, QueryClient, ["transaction"], 3),
    ("background_rate", QueryClient, ["background"], 3),
    ("kafka", QueryClient, ["direct_probe"], 1),
    ("database_source_names", QueryClient, ["pushed_probe"], 1),
    ("indexes", QueryClient, ["index"], 3),
    ("scan_workers", QueryClient, ["long_scan"], 3),
    ("writable_tables", WorkspaceClient, ["table_writer", "table_reader"], 3),
    ("named_snapshots", SnapshotClient, ["snapshot_creator"], 1),
    ("named_snapshots", SnapshotClient, ["snapshot_reader"], 3),
]


def start_process(target, *arguments):
    process = multiprocessing.Process(target=target, args=arguments, daemon=True)
    process.start()
    return process


def start_clients(options, stop_event):
    skipped_classes = {"also": [], "none": [QueryClient], "only": [WorkspaceClient, SnapshotClient]}
    return [
        start_process(run_clients, client_class, roles, client_count, options, stop_event)
        for option_name, client_class, roles, client_count in CLIENT_GROUPS
        if (option_name is None or getattr(options, option_name))
        and client_class not in skipped_classes[options.query_clients]
    ]


def load_password(options):
    if options.tls:
        os.environ["LIVEMIRROR_PASSWORD"] = (options.security_directory / "admin.password").read_text().strip()


def record_queries(options):
    """Runs only the query clients, until SIGUSR1."""
    signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGUSR1])
    load_password(options)
    ExternalCluster(options).start_nodes()
    stop_event = multiprocessing.Event()
    clients = start_clients(options, stop_event)
    signal.sigwait([signal.SIGUSR1])
    stop_event.set()
    for process in clients:
        process.join()


def run_sender(sender_class, *arguments):
    sender_class(*arguments).run_loop()


def run_phases(scenario, options):
    with scenario.record_phase("initial_load"):
        for source in options.pushed_source_names:
            scenario.start_sender(source)
        scenario.wait_for_recovery()
        scenario.back_up_disks()
        time.sleep(options.healthy_seconds / 2)  # The JIT compiler is busy at first.
    with scenario.record_phase("healthy"):
        time.sleep(options.healthy_seconds)
    for fault in scenario.random.sample(options.faults, len(options.faults)) if options.shuffle else options.faults:
        if scenario.record_disk_use() > options.disk_limit_gib << 30 or time.monotonic() > options.deadline:
            scenario.events.append_event("skipped", name=fault)
            continue
        scenario.record_statistics()
        with scenario.record_phase(fault):
            getattr(scenario, fault)()
            scenario.wait_for_recovery()
        time.sleep(2 * scenario.random.random())
    if options.server:
        observe_external_faults(scenario)


def record_final_state(scenario, options, stop_load):
    scenario.record_statistics()
    scenario.record_disk_use()
    stop_load()
    with scenario.record_phase("final_state"):
        scenario.read_saved_state(
            {source: scenario.call_sender(source, "finish_input") for source in options.source_names}
        )
        scenario.read_stored_results()


def start_databases(options, exit_stack):
    def start_database(source, port):
        return (MysqlServer if "mysql" in source else PostgresServer)(options, source, port, exit_stack)

    sources, ports = options.database_source_names, itertools.count(options.base_port + DATABASE_PORT_OFFSET)
    with ThreadPoolExecutor() as executor:
        return dict(zip(sources, executor.map(start_database, sources, ports)))


def record_run(options, exit_stack):
    events = EventLog(options.record_directory, "scenario")
    events.append_event(
        "start",
        sources=options.source_names,
        background_sources=options.background_sources if options.background_rate else 0,
        memory_bytes=options.memory_mib << 20,
        features=[name for name in FEATURES if getattr(options, name)],
        seed=options.seed,
    )
    network = PrivateNetwork() if options.partitions else None
    if options.server:
        cluster = ExternalCluster(options)
    else:
        cluster = LocalCluster(options, S3Store(options, exit_stack) if options.weed else DirectoryStore(options))
    load_password(options)
    database_servers = start_databases(options, exit_stack)
    kafka = KafkaServers(options, database_servers, exit_stack) if options.kafka else None
    background_load, command_pipes, senders, clients = BackgroundLoad(options, events), {}, [], []
    scenario = ProcedureScenario(options, cluster, events, command_pipes, database_servers, kafka, network)
    stop_event = multiprocessing.Event()

    def create_sender(sender_class, source, address):
        command_pipes[source], sender_pipe = multiprocessing.Pipe()
        senders.append(start_process(run_sender, sender_class, source, options, address, sender_pipe))
        sender_pipe.close()

    def stop_load():
        stop_event.set()
        for process in clients:
            process.join()
        background_load.stop_sender()

    def start_sampler(record_sample):
        def record_samples():
            while not stop_event.wait(0.5):
                record_sample()

        threading.Thread(target=record_samples, daemon=True).start()

    try:
        cluster.start_nodes()
        servers = ",".join(f"{node['host']}:{node['ingest_port']}" for node in cluster.nodes)
        for source, server in database_servers.items():
            create_sender(DatabaseWriter, source, server)
            scenario.start_sender(source)
        time.sleep(2 * bool(database_servers))  # The initial load then has rows to copy.
        if kafka:
            kafka.start_debezium()
        if options.background_rate:
            background_load.start_sender(scenario, servers)
        scenario.create_schema()
        clients += start_clients(options, stop_event)
        for source in [*options.pushed_source_names, TEMPORARY_SOURCE]:
            create_sender(Sender, source, servers)
        start_sampler(scenario.record_progress)
        if not options.server:
            start_sampler(scenario.record_memory)
        try:
            run_phases(scenario, options)
        except TimeoutError:  # The run fails, but its saved data can still be compared.
            traceback.print_exc()
            events.append_event("aborted", message=traceback.format_exc())
        record_final_state(scenario, options, stop_load)
        events.append_event("end")
    except Exception:
        events.append_event("aborted", message=traceback.format_exc())
        raise
    finally:
        stop_event.set()
        for process in senders:
            process.terminate()
        if not options.server:
            cluster.stop_nodes(cluster.nodes + cluster.workers)
        stop_load()


def run_recorder():
    options = parse_options(__doc__)
    options.record_directory.mkdir(parents=True)
    if options.query_clients == "only":
        return record_queries(options)
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(1))  # Lets each process end the programs that it started.
    with ExitStack() as exit_stack:
        record_run(options, exit_stack)
    if not options.server:
        shutil.rmtree(options.record_directory / "data")


if __name__ == "__main__":
    run_recorder()
