#!/usr/bin/env python3
"""Records what every client sends and receives while a cluster has faults under load."""

import argparse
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
from pathlib import Path

from background_load import BackgroundLoad
from change_generator import TEMPORARY_SOURCE
from database_writer import DatabaseWriter
from event_log import EventLog
from external_cluster import ExternalCluster, observe_external_faults
from kafka_source import KafkaServers
from local_cluster import LocalCluster
from mysql_source import MysqlServer
from object_stores import DirectoryStore, S3Store
from partitions import PrivateNetwork
from postgres_source import PostgresServer
from procedures import PROCEDURES, RESENDING_PROCEDURES, ProcedureScenario
from query_clients import QueryClient, run_clients
from scenario import CLIENT_FAULTS, FAULTS, REQUIRED_OPTIONS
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
    ("indexes", QueryClient, ["index"], 3),
    ("scan_workers", QueryClient, ["long_scan"], 3),
    ("writable_tables", WorkspaceClient, ["table_writer", "table_reader"], 3),
    ("named_snapshots", SnapshotClient, ["snapshot_creator"], 1),
    ("named_snapshots", SnapshotClient, ["snapshot_reader"], 3),
]


def parse_options():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    parser.add_argument("record_directory", type=Path, help="a new directory for the record and the cluster")
    parser.add_argument(
        "--livemirror", default=str(Path(__file__).resolve().parents[2] / "bin/livemirror"), help="the command"
    )
    parser.add_argument(
        "--server", metavar="HOST:SQL_PORT", help="a node of an empty cluster to use instead of a local one"
    )
    parser.add_argument("--upgrade-from", metavar="COMMAND", help="an older release, which runs until the first fault")
    parser.add_argument("--node-by-node", action="store_true", help="upgrade without stopping the cluster")
    parser.add_argument("--tls", action="store_true", help="use TLS and passwords on every port")
    parser.add_argument("--security-directory", type=Path, help="with --server and --tls: that of the cluster")
    parser.add_argument("--weed", metavar="COMMAND", help="SeaweedFS, to use S3 instead of a directory")
    parser.add_argument("--cache-mib", type=int, default=4096, help="each node's S3 cache_size")
    parser.add_argument("--log-budget-mib", type=int, default=4096, help="each node's log_budget")
    parser.add_argument("--postgres-bin", type=Path, help="PostgreSQL's programs, to add PostgreSQL sources")
    parser.add_argument("--postgres-sources", type=int, default=2, choices=range(1, 8), metavar="N", help="how many")
    parser.add_argument("--mysqld", metavar="COMMAND", help="MySQL's server, to add a MySQL source")
    parser.add_argument("--kafka", type=Path, help="Kafka with Debezium, to add a source for each kind of database")
    parser.add_argument("--database-rows", type=int, default=100_000, help="the initial rows of each database")
    parser.add_argument("--host", default="127.0.0.1", help="the address of the databases and of Kafka")
    parser.add_argument("--scan-workers", type=int, default=0, choices=range(5), metavar="N", help="how many")
    parser.add_argument("--worker-memory-mib", type=int, default=1024, help="each scan worker's memory bound")
    parser.add_argument("--indexes", action="store_true", help="add secondary indexes and their lookups")
    parser.add_argument("--writable-tables", action="store_true", help="add clients that write tables")
    parser.add_argument("--named-snapshots", action="store_true", help="add clients that create and read snapshots")
    parser.add_argument("--partitions", action="store_true", help="use a private network, and cut off nodes")
    parser.add_argument("--base-port", type=int, default=5440, help="the first of the cluster's 100 ports")
    parser.add_argument("--memory-mib", type=int, default=1024, help="each node's memory bound")
    parser.add_argument("--sources", type=int, default=4, help="the count of pushed sources, at least 2")
    parser.add_argument("--rate", type=int, default=40_000, help="changes per second, over all sources")
    parser.add_argument("--rows", type=int, default=600_000, help="initial rows, over all pushed sources")
    parser.add_argument("--query-rate-factor", type=float, default=1, help="below 1 for a machine with few cores")
    parser.add_argument("--background-rate", type=int, default=0, help="changes per second from livemirror generate")
    parser.add_argument("--background-rows", type=int, default=1_000_000, help="its preloaded rows")
    parser.add_argument("--background-sources", type=int, default=48, help="its source count")
    parser.add_argument("--external-generators", action="store_true", help="wait for that load instead of starting it")
    parser.add_argument("--recovery-timeout", type=int, default=90, help="seconds in which service must resume")
    parser.add_argument("--statement-timeout", default="30s", help="each session's statement_timeout")
    parser.add_argument("--time-limit", type=int, default=3_000, help="seconds after which no further fault starts")
    parser.add_argument("--disk-limit-gib", type=int, default=100, help="the record's size that has the same effect")
    parser.add_argument("--healthy-seconds", type=int, default=20, help="the duration of the phase that measures lag")
    names = sorted({*FAULTS, *PROCEDURES, *RESENDING_PROCEDURES})
    parser.add_argument("--faults", nargs="*", choices=names, metavar="FAULT", help="in order, among: %(choices)s")
    parser.add_argument("--shuffle", action="store_true", help="run the faults in a random order")
    parser.add_argument("--seed", type=int, default=1, help="the seed of changes, queries and fault targets")
    options = parser.parse_args()
    options.record_directory = options.record_directory.resolve()
    missing_options = {
        fault: [name for name in names if not getattr(options, name)] for fault, names in REQUIRED_OPTIONS.items()
    }
    if options.faults is None:
        names = CLIENT_FAULTS if options.server else FAULTS
        options.faults = [name for name in names if not missing_options.get(name)]
    for fault in filter(missing_options.get, options.faults):
        parser.error(f"fault={fault} needs --{missing_options[fault][0].replace('_', '-')}")
    if options.kafka and not (options.postgres_bin or options.mysqld):
        parser.error("--kafka needs --postgres-bin or --mysqld")
    if options.upgrade_from:
        options.faults = ["upgrade_node_by_node" if options.node_by_node else "upgrade_cluster", *options.faults]
    elif options.node_by_node:
        parser.error("--node-by-node needs --upgrade-from")
    for name in ["background_rate", "kafka", "writable_tables", "named_snapshots"]:
        if getattr(options, name) and (options.upgrade_from or set(options.faults) & set(RESENDING_PROCEDURES)):
            parser.error(f"--{name.replace('_', '-')} cannot be combined with --upgrade-from or {RESENDING_PROCEDURES}")
    if options.server and (options.weed or options.partitions):
        parser.error("--server cannot be combined with --weed or --partitions")
    if options.server and not set(options.faults) <= set(CLIENT_FAULTS):
        parser.error(f"with --server, --faults must be among {CLIENT_FAULTS}")
    options.deadline = time.monotonic() + options.time_limit
    options.initial_livemirror = options.upgrade_from or options.livemirror
    options.security_directory = options.security_directory or options.record_directory / "data/security"
    options.ca_certificate = str(options.security_directory / "ca.crt") if options.tls else None
    options.tls_arguments = [f"--ca-certificate={options.ca_certificate}"] * options.tls
    options.pushed_source_names = [f"modelled_{index + 1:02d}" for index in range(options.sources)]
    postgres_source_count = options.postgres_sources if options.postgres_bin else 0
    options.postgres_source_names = [f"postgres_{index + 1:02d}" for index in range(postgres_source_count)]
    options.mysql_source_names = ["mysql_01"] * bool(options.mysqld)
    options.direct_source_names = options.postgres_source_names + options.mysql_source_names
    kafka_names = ["kafka_postgres_01"] * bool(options.postgres_bin) + ["kafka_mysql_01"] * bool(options.mysqld)
    options.kafka_source_names = kafka_names if options.kafka else []
    options.database_source_names = options.direct_source_names + options.kafka_source_names
    options.source_names = options.pushed_source_names + options.database_source_names
    return options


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
    options.record_directory.mkdir(parents=True)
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
    if options.tls:
        os.environ["LIVEMIRROR_PASSWORD"] = (options.security_directory / "admin.password").read_text().strip()
    database_servers = start_databases(options, exit_stack)
    kafka = KafkaServers(options, database_servers, exit_stack) if options.kafka else None
    background_load, command_pipes, senders, clients = BackgroundLoad(options, events), {}, [], []
    scenario = ProcedureScenario(options, cluster, events, command_pipes, database_servers, kafka, network)
    stop_event = multiprocessing.Event()

    def start_process(target, *arguments):
        process = multiprocessing.Process(target=target, args=arguments, daemon=True)
        process.start()
        return process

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
        for option_name, *group in CLIENT_GROUPS:
            if option_name is None or getattr(options, option_name):
                clients.append(start_process(run_clients, *group, options, stop_event))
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
    options = parse_options()
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(1))  # Lets each process end the programs that it started.
    with ExitStack() as exit_stack:
        record_run(options, exit_stack)
    if not options.server:
        shutil.rmtree(options.record_directory / "data")


if __name__ == "__main__":
    run_recorder()
