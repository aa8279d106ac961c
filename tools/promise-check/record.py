#!/usr/bin/env python3
"""Starts a local cluster, injects faults under load, and records what every client sent and received."""

import argparse
import multiprocessing
import shutil
import signal
import sys
import threading
import time
import traceback
from pathlib import Path

from change_generator import TEMPORARY_SOURCE
from event_log import EventLog
from local_cluster import LocalCluster
from query_clients import run_clients
from scenario import FAULTS, Scenario
from sender import Sender

CLIENT_GROUPS = [(["probe"], 4), (["dashboard", "analyst"], 4), (["transaction"], 3)]


def parse_options():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    parser.add_argument("record_directory", type=Path, help="a new directory for the record and the cluster")
    parser.add_argument(
        "--livemirror", default=str(Path(__file__).resolve().parents[2] / "bin/livemirror"), help="the command"
    )
    parser.add_argument("--base-port", type=int, default=5440, help="the first of the cluster's 100 ports")
    parser.add_argument("--memory-mib", type=int, default=1024, help="each node's memory bound")
    parser.add_argument("--sources", type=int, default=4, help="the source count, at least 2")
    parser.add_argument("--rate", type=int, default=40_000, help="changes per second, over all sources")
    parser.add_argument("--rows", type=int, default=600_000, help="rows of the initial load, over all sources")
    parser.add_argument("--healthy-seconds", type=int, default=20, help="the duration of the phase that measures lag")
    parser.add_argument(
        "--faults", nargs="*", choices=sorted(set(FAULTS)), default=FAULTS, metavar="FAULT", help="in order"
    )
    parser.add_argument("--shuffle", action="store_true", help="run the faults in a random order")
    parser.add_argument("--seed", type=int, default=1, help="the seed of changes, queries and fault targets")
    options = parser.parse_args()
    options.record_directory = options.record_directory.resolve()
    options.source_names = [f"shard_{index + 1:02d}" for index in range(options.sources)]
    return options


def run_sender(*arguments):
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(1))  # Lets run_loop end its ingest process.
    Sender(*arguments).run_loop()


def run_phases(scenario, options, stop_clients):
    with scenario.record_phase("initial_load"):
        for source in options.source_names:
            scenario.start_sender(source)
        scenario.wait_for_recovery()
        scenario.back_up_disks()
        time.sleep(options.healthy_seconds / 2)  # The JIT compiler is busy at first.
    with scenario.record_phase("healthy"):
        time.sleep(options.healthy_seconds)
    for fault in scenario.random.sample(options.faults, len(options.faults)) if options.shuffle else options.faults:
        scenario.record_statistics()
        with scenario.record_phase(fault):
            getattr(scenario, fault)()
            scenario.wait_for_recovery()
        time.sleep(2 * scenario.random.random())
    scenario.record_statistics()
    stop_clients()
    with scenario.record_phase("final_state"):
        scenario.read_saved_state(
            {source: scenario.call_sender(source, "finish_input") for source in options.source_names}
        )
    with scenario.record_phase("corrupt_data_files"):
        scenario.corrupt_data_files()


def record_run(options):
    options.record_directory.mkdir(parents=True)
    events = EventLog(options.record_directory, "scenario")
    events.append_event("start", sources=options.source_names, memory_bytes=options.memory_mib << 20, seed=options.seed)
    cluster, command_pipes, senders, clients = LocalCluster(options), {}, [], []
    scenario = Scenario(options, cluster, events, command_pipes)
    stop_event = multiprocessing.Event()

    def start_process(target, *arguments):
        process = multiprocessing.Process(target=target, args=arguments, daemon=True)
        process.start()
        return process

    def stop_clients():
        stop_event.set()
        for process in clients:
            process.join()

    def sample_memory():
        while not stop_event.wait(0.5):
            scenario.record_memory()

    try:
        cluster.start_nodes(3)
        scenario.create_schema()
        servers = ",".join(f"127.0.0.1:{node['ingest_port']}" for node in cluster.nodes)
        clients += [start_process(run_clients, roles, count, options, stop_event) for roles, count in CLIENT_GROUPS]
        for source in [*options.source_names, TEMPORARY_SOURCE]:
            command_pipes[source], sender_pipe = multiprocessing.Pipe()
            senders.append(start_process(run_sender, source, options, servers, sender_pipe))
            sender_pipe.close()
        threading.Thread(target=sample_memory, daemon=True).start()
        run_phases(scenario, options, stop_clients)
        events.append_event("end")
    except Exception:
        events.append_event("aborted", message=traceback.format_exc())
        raise
    finally:
        stop_event.set()
        for process in senders:
            process.terminate()
        cluster.run_command("stop")
        stop_clients()
    for directory in [cluster.directory / "objects", *map(scenario.get_backup_directory, cluster.nodes)]:
        shutil.rmtree(directory)
    for node in cluster.nodes:
        shutil.rmtree(node["data_directory"])


if __name__ == "__main__":
    record_run(parse_options())
