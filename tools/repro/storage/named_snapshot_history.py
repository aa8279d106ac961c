#!/usr/bin/env python3
"""Creates named snapshots under load while nodes are killed and paused, and checks each against the model after later rewrites."""

import argparse
import random
import signal
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))
from cluster import get_micros, require, run_main, wait_until
from fault_cluster import DIGEST_QUERY, FaultCluster, create_fault_cluster, log_event
from pgwire import format_timestamp


def check_snapshots(cluster: FaultCluster, names: list[str]) -> None:
    wait_until(lambda: not cluster.execute_sql(1, "SELECT 1 FROM system.snapshots WHERE state = 'pending'").rows, "no snapshot is pending", 90)
    for name in names:
        for node_id in (1, 2, 3):
            mismatch = cluster.find_mismatch(cluster.execute_sql(node_id, f"SET snapshot_name = {name}", DIGEST_QUERY))
            require(mismatch is None, f"{name=} {node_id=} {mismatch}")


def main() -> tuple[bool, str]:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--rounds", type=int, default=4)
    parser.add_argument("--s3", action="store_true")
    arguments = parser.parse_args()
    generator = random.Random(arguments.seed)
    with create_fault_cluster(arguments.seed) as cluster:
        if arguments.s3:
            cluster.enable_s3()
        sources = cluster.start_cluster(3, 3)
        for source in sources:
            source.insert_rows(50000)
        for source, change_count in zip(sources, (100, 20, 0)):
            source.start_stream(change_count)
        cluster.require_exact_result(1)
        cluster.execute_sql(2, "CREATE SNAPSHOT first")
        names = ["first"]
        for index in range(arguments.rounds):
            names.append(f"round_{index}")
            cluster.execute_sql(generator.randint(1, 3), f"CREATE SNAPSHOT {names[-1]} AT '{format_timestamp(get_micros() + 2_000_000)}'")
            time.sleep(generator.uniform(0, 4))
            fault, node_id = ("kill", "kill_all", "pause", "silent_source")[index % 4], generator.randint(1, 3)
            log_event(f"{fault=} {node_id=}")
            if fault == "pause":
                cluster.processes[node_id].send_signal(signal.SIGSTOP)
                time.sleep(15)
                cluster.processes[node_id].send_signal(signal.SIGCONT)
            elif fault == "silent_source":
                sources[1].stop_stream()
                time.sleep(25)
                sources[1].start_stream(20)
            else:
                node_ids = (node_id,) if fault == "kill" else (1, 2, 3)
                cluster.kill_nodes(*node_ids)
                time.sleep(generator.uniform(0, 5))
                cluster.start_nodes(*node_ids)
            cluster.wait_until_ready(1, 2, 3)
            check_snapshots(cluster, names)
        cluster.kill_nodes(1, 2, 3)
        cluster.start_nodes(1, 2, 3)
        cluster.wait_until_ready(1, 2, 3)
        check_snapshots(cluster, names)
    return True, f"snapshot_count={len(names)}"


run_main("named_snapshot_history", main)
