#!/usr/bin/env python3
"""Records what every client sends and receives while a cluster has faults under load."""

import argparse
import multiprocessing
import shutil
import signal
import sys
import threading
import time
import traceback
from contextlib import ExitStack
from pathlib import Path

from background_load import BackgroundLoad
from change_generator import TEMPORARY_SOURCE
from event_log import EventLog
from external_cluster import ExternalCluster, observe_external_faults
from local_cluster import LocalCluster
from object_stores import DirectoryStore, S3Store
from postgres_source import PostgresServer, PostgresWriter
from procedures import PROCEDURES, RESENDING_PROCEDURES, ProcedureScenario
from query_clients import run_clients
from scenario import CLIENT_FAULTS, FAULTS
from sender import Sender

CLIENT_GROUPS = [(["probe"], 4), (["dashboard", "analyst"], 4), (["transaction"], 3)]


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
    parser.add_argument("--weed", metavar="COMMAND", help="SeaweedFS, to use S3 instead of a directory")
    parser.add_argument("--cache-mib", type=int, default=4096, help="each node's S3 cache_size")
    parser.add_argument("--log-budget-mib", type=int, default=4096, help="each node's log_budget")
    parser.add_argument("--postgres-bin", type=Path, help="PostgreSQL's programs, to add PostgreSQL sources")
    parser.add_argument("--postgres-sources", type=int, default=2, choices=range(1, 11), metavar="N", help="how many")
    parser.add_argument("--postgres-rows", type=int, default=100_000, help="the initial rows of each")
    parser.add_argument("--base-port", type=int, default=5440, help="the first of the cluster's 100 ports")
    parser.add_argument("--memory-mib", type=int, default=1024, help="each node's memory bound")
    parser.add_argument("--sources", type=int, default=4, help="the count of pushed sources, at least 2")
    parser.add_argument("--rate", type=int, default=40_000, help="changes per second, over all sources")
    parser.add_argument("--rows", type=int, default=600_000, help="initial rows, over all pushed sources")
    parser.add_argument("--background-rate", type=int, default=0, help="changes per second from livemirror generate")
    parser.add_argument("--background-rows", type=int, default=1_000_000, help="its preloaded rows")
    parser.add_argument("--background-sources", type=int, default=48, help="its source count")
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
    unavailable = {"pause_store": not options.weed, "kill_postgres": not options.postgres_bin}
    if options.faults is None:
        options.faults = CLIENT_FAULTS if options.server else [name for name in FAULTS if not unavailable.get(name)]
    if any(map(unavailable.get, options.faults)):
        parser.error("pause_store needs --weed, and kill_postgres needs --postgres-bin")
    if options.upgrade_from:
        options.faults = ["upgrade_node_by_node" if options.node_by_node else "upgrade_cluster", *options.faults]
    elif options.node_by_node:
        parser.error("--node-by-node needs --upgrade-from")
    if options.background_rate and (options.upgrade_from or set(options.faults) & set(RESENDING_PROCEDURES)):
        parser.error(f"--background-rate cannot be combined with --upgrade-from or {RESENDING_PROCEDURES}")
    if options.server and (options.tls or options.weed or options.postgres_bin):
        parser.error("--server cannot be combined with --tls, --weed or --postgres-bin")
    if options.server and not set(options.faults) <= set(CLIENT_FAULTS):
        parser.error(f"with --server, --faults must be among {CLIENT_FAULTS}")
    options.deadline = time.monotonic() + options.time_limit
    options.initial_livemirror = options.upgrade_from or options.livemirror
    options.tls_arguments = [f"--ca-certificate={options.record_directory}/data/security/ca.crt"] * options.tls
    options.pushed_source_names = [f"modelled_{index + 1:02d}" for index in range(options.sources)]
    postgres_source_count = options.postgres_sources if options.postgres_bin else 0
    options.postgres_source_names = [f"postgres_{index + 1:02d}" for index in range(postgres_source_count)]
    options.source_names = options.pushed_source_names + options.postgres_source_names
    return options


def run_sender(sender_class, *arguments):
    sender_class(*arguments).run_loop()


def run_phases(scenario, options, stop_load):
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
    scenario.record_statistics()
    scenario.record_disk_use()
    stop_load()
    with scenario.record_phase("final_state"):
        scenario.read_saved_state(
            {source: scenario.call_sender(source, "finish_input") for source in options.source_names}
        )


def record_run(options, exit_stack):
    options.record_directory.mkdir(parents=True)
    events = EventLog(options.record_directory, "scenario")
    events.append_event(
        "start",
        sources=options.source_names,
        background_sources=options.background_sources if options.background_rate else 0,
        memory_bytes=options.memory_mib << 20,
        seed=options.seed,
    )
    if options.server:
        cluster = ExternalCluster(options)
    else:
        cluster = LocalCluster(options, S3Store(options, exit_stack) if options.weed else DirectoryStore(options))
    postgres_servers = {
        source: PostgresServer(options, index, exit_stack) for index, source in enumerate(options.postgres_source_names)
    }
    background_load, command_pipes, senders, clients = BackgroundLoad(options, events), {}, [], []
    scenario = ProcedureScenario(options, cluster, events, command_pipes, postgres_servers)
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
        if options.background_rate:
            background_load.start_sender(scenario, servers)
        for source, server in postgres_servers.items():
            create_sender(PostgresWriter, source, server.address)
            scenario.start_sender(source)
        time.sleep(2 * bool(postgres_servers))  # The initial load then has rows to copy.
        scenario.create_schema()
        groups = CLIENT_GROUPS + [(["background"], 3)] * bool(options.background_rate)
        clients += [start_process(run_clients, roles, count, options, stop_event) for roles, count in groups]
        for source in [*options.pushed_source_names, TEMPORARY_SOURCE]:
            create_sender(Sender, source, servers)
        start_sampler(scenario.record_progress)
        if not options.server:
            start_sampler(scenario.record_memory)
        run_phases(scenario, options, stop_load)
        events.append_event("end")
    except Exception:
        events.append_event("aborted", message=traceback.format_exc())
        raise
    finally:
        stop_event.set()
        for process in senders:
            process.terminate()
        if not options.server:
            cluster.stop_nodes(cluster.nodes)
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
