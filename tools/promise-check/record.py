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
from pathlib import Path

from background_load import BackgroundLoad
from change_generator import TEMPORARY_SOURCE
from event_log import EventLog
from external_cluster import ExternalCluster, observe_external_faults
from local_cluster import LocalCluster
from query_clients import run_clients
from scenario import CLIENT_FAULTS, FAULTS, Scenario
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
    parser.add_argument("--base-port", type=int, default=5440, help="the first of the cluster's 100 ports")
    parser.add_argument("--memory-mib", type=int, default=1024, help="each node's memory bound")
    parser.add_argument("--sources", type=int, default=4, help="the source count, at least 2")
    parser.add_argument("--rate", type=int, default=40_000, help="changes per second, over all sources")
    parser.add_argument("--rows", type=int, default=600_000, help="rows of the initial load, over all sources")
    parser.add_argument("--background-rate", type=int, default=0, help="changes per second from livemirror generate")
    parser.add_argument("--background-rows", type=int, default=1_000_000, help="its preloaded rows")
    parser.add_argument("--background-sources", type=int, default=48, help="its source count")
    parser.add_argument("--recovery-timeout", type=int, default=90, help="seconds in which service must resume")
    parser.add_argument("--statement-timeout", default="30s", help="each session's statement_timeout")
    parser.add_argument("--time-limit", type=int, default=3_000, help="seconds after which no further fault starts")
    parser.add_argument("--healthy-seconds", type=int, default=20, help="the duration of the phase that measures lag")
    parser.add_argument(
        "--faults", nargs="*", choices=sorted(set(FAULTS)), metavar="FAULT", help="in order, instead of all"
    )
    parser.add_argument("--shuffle", action="store_true", help="run the faults in a random order")
    parser.add_argument("--seed", type=int, default=1, help="the seed of changes, queries and fault targets")
    options = parser.parse_args()
    options.record_directory = options.record_directory.resolve()
    if options.faults is None:
        options.faults = CLIENT_FAULTS if options.server else FAULTS
    if options.server and not set(options.faults) <= set(CLIENT_FAULTS):
        parser.error(f"with --server, --faults must be among {CLIENT_FAULTS}")
    options.deadline = time.monotonic() + options.time_limit
    options.source_names = [f"modelled_{index + 1:02d}" for index in range(options.sources)]
    return options


def run_sender(*arguments):
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(1))  # Lets run_loop end its ingest process.
    Sender(*arguments).run_loop()


def run_phases(scenario, options, stop_load):
    with scenario.record_phase("initial_load"):
        for source in options.source_names:
            scenario.start_sender(source)
        scenario.wait_for_recovery()
        scenario.back_up_disks()
        time.sleep(options.healthy_seconds / 2)  # The JIT compiler is busy at first.
    with scenario.record_phase("healthy"):
        time.sleep(options.healthy_seconds)
    for fault in scenario.random.sample(options.faults, len(options.faults)) if options.shuffle else options.faults:
        if time.monotonic() > options.deadline:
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
    stop_load()
    with scenario.record_phase("final_state"):
        scenario.read_saved_state(
            {source: scenario.call_sender(source, "finish_input") for source in options.source_names}
        )


def record_run(options):
    options.record_directory.mkdir(parents=True)
    events = EventLog(options.record_directory, "scenario")
    events.append_event(
        "start",
        sources=options.source_names,
        background_sources=options.background_sources if options.background_rate else 0,
        memory_bytes=options.memory_mib << 20,
        seed=options.seed,
    )
    cluster = ExternalCluster(options) if options.server else LocalCluster(options)
    background_load, command_pipes, senders, clients = BackgroundLoad(options, events), {}, [], []
    scenario = Scenario(options, cluster, events, command_pipes)
    stop_event = multiprocessing.Event()

    def start_process(target, *arguments):
        process = multiprocessing.Process(target=target, args=arguments, daemon=True)
        process.start()
        return process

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
        scenario.create_schema()
        groups = CLIENT_GROUPS + [(["background"], 3)] * bool(options.background_rate)
        clients += [start_process(run_clients, roles, count, options, stop_event) for roles, count in groups]
        for source in [*options.source_names, TEMPORARY_SOURCE]:
            command_pipes[source], sender_pipe = multiprocessing.Pipe()
            senders.append(start_process(run_sender, source, options, servers, sender_pipe))
            sender_pipe.close()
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
            cluster.run_command("stop")
        stop_load()
    if not options.server:
        for directory in [cluster.directory / "objects", *options.record_directory.glob("backup-*")]:
            shutil.rmtree(directory)
        for node in cluster.nodes:
            shutil.rmtree(node["data_directory"])


if __name__ == "__main__":
    record_run(parse_options())
