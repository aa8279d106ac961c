#!/usr/bin/env python3
"""Checks dashboards and pinned snapshots against a model while sources fall silent and catch up.

Each round withholds one source's transactions, so that the others spill history and periodic queries are refused. It then
sends the backlog at once, and kills or pauses a node. --spill-size puts the spill directories on file systems of that size,
which needs root.
"""

import argparse
import random
import signal
import subprocess
import sys
import time
import urllib.request
from contextlib import suppress
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))
from cluster import require, run_main
from fault_cluster import DIGEST_QUERY, HTTP_OFFSET, HistoryChecker, create_fault_cluster, log_event, start_thread
from pgwire import SqlError

parser = argparse.ArgumentParser(description=__doc__)
parser.add_argument("--seed", type=int, default=1)
parser.add_argument("--rounds", type=int, default=3)
parser.add_argument("--silent-seconds", type=int, default=30)
parser.add_argument("--spill-size")
OPTIONS = parser.parse_args()
NODE_IDS = (1, 2, 3)


def main() -> tuple[bool, str]:
    faults = random.Random(OPTIONS.seed)
    with create_fault_cluster(OPTIONS.seed) as cluster:
        cluster.memory = "1g"
        sources = cluster.start_cluster(source_count=3)
        for source in sources:
            source.insert_rows(300_000)
        if OPTIONS.spill_size:
            for directory in cluster.directory.glob("node-*/**/*spill*"):
                log_event(f"limiting {directory} to {OPTIONS.spill_size}")
                subprocess.run(["mount", "-t", "tmpfs", "-o", f"size={OPTIONS.spill_size}", "tmpfs", directory], check=True)
                cluster.exit_stack.callback(subprocess.run, ["umount", "--lazy", directory], check=True)
        for source in sources:
            source.start_stream(500, interval=0.005)
        checker = HistoryChecker(cluster, NODE_IDS, interval=0.7)

        def repeat_query(node_id: int, kind: str, setup: str, query: str, query_count: int) -> None:
            while checker.is_running and not cluster.is_stopped:
                with suppress(OSError, SqlError), cluster.open_connection(node_id) as connection:
                    connection.execute(setup)
                    for _ in range(query_count):
                        time.sleep(1)
                        try:
                            mismatch = cluster.find_mismatch(connection.execute(query))
                        except SqlError as error:
                            checker.counts[f"{kind}_{error.sqlstate}"] += 1
                            if kind == "pin":
                                break
                            continue
                        checker.counts[kind] += 1
                        if mismatch:
                            checker.record_violation(kind.upper(), node_id, mismatch)
                time.sleep(0.2)

        def sum_spilled_bytes() -> float:
            pages = [urllib.request.urlopen(f"http://127.0.0.1:{cluster.get_port(node_id, HTTP_OFFSET)}/metrics").read().decode()
                     for node_id in NODE_IDS]
            return sum(float(line.split()[-1]) for page in pages for line in page.splitlines()
                       if '"spill_history"' in line or '"spill_cache"' in line)

        for node_id in NODE_IDS:
            # Each filter keeps all rows, and gives the query its own cached aggregate.
            dashboard = DIGEST_QUERY.replace("GROUP BY", f"WHERE amount > -{node_id} GROUP BY")
            start_thread(repeat_query, node_id, "dashboard", "SET max_staleness = '1s'", dashboard, 1000)
            start_thread(repeat_query, node_id, "pin", "BEGIN ISOLATION LEVEL REPEATABLE READ", DIGEST_QUERY, 17 * node_id)
        spilled_bytes = 0.0
        for round_index in range(OPTIONS.rounds):
            time.sleep(8)
            ingest, backlog = faults.choice(sources).ingest, []
            send, end_time = ingest.send, time.monotonic() + OPTIONS.silent_seconds

            def send_after_silence(data: bytes) -> None:
                backlog.append(data)
                if time.monotonic() > end_time:
                    ingest.send = send
                    send(b"".join(backlog))

            ingest.send = send_after_silence
            time.sleep(OPTIONS.silent_seconds)
            spilled_bytes = max(spilled_bytes, sum_spilled_bytes())
            time.sleep(faults.uniform(0.3, 1.5))
            node_id = faults.choice(NODE_IDS)
            if round_index % 2 or OPTIONS.spill_size:
                cluster.processes[node_id].send_signal(signal.SIGSTOP)
                time.sleep(3)
                cluster.processes[node_id].send_signal(signal.SIGCONT)
            else:
                cluster.kill_nodes(node_id)
                cluster.start_nodes(node_id)
                cluster.wait_until_ready(node_id)
            log_event(f"{round_index=} {node_id=} {spilled_bytes=} {dict(checker.counts)}")
        time.sleep(8)
        for source in sources:
            source.stop_stream()
            source.start_stream(0)
        cluster.require_exact_result(*NODE_IDS)
        summary = checker.require_valid_history()
        require(checker.counts["dashboard"] and checker.counts["pin"], f"a kind of query had no answer: {summary}")
        require(spilled_bytes or OPTIONS.spill_size, "no history was spilled; raise --silent-seconds")
        return True, summary


run_main("catch_up_history", main)
