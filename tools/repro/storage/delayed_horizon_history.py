#!/usr/bin/env python3
"""Restores a busy source whose checkpoint bases were written while another source's heartbeats were several checkpoints late.

Each round stops the late source, restarts nodes, and checks the delayed snapshot, a leased one and the newest one against a model.
"""

import argparse
import random
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))
from cluster import require, run_main, wait_until
from fault_cluster import DIGEST_QUERY, HistoryChecker, create_fault_cluster, log_event

parser = argparse.ArgumentParser(description=__doc__)
parser.add_argument("--seed", type=int, default=1)
parser.add_argument("--rounds", type=int, default=6)
parser.add_argument("--row-count", type=int, default=50_000)
OPTIONS = parser.parse_args()


def main() -> tuple[bool, str]:
    generator = random.Random(OPTIONS.seed)
    with create_fault_cluster(OPTIONS.seed) as cluster:
        cluster.memory, cluster.extra_config = "1g", ["checkpoint_interval_seconds = 1"]
        busy, delayed = cluster.start_cluster(source_count=2)
        delayed.clock_offset = -4_000_000
        delayed.start_stream(0, 0.05)
        busy.insert_rows(OPTIONS.row_count)
        busy.start_stream(100, 0.04)
        checker = HistoryChecker(cluster, (1, 2, 3), 0.2)
        for round_index in range(OPTIONS.rounds):
            time.sleep(generator.uniform(12, 20))
            node_ids = generator.choice(([2], [3], [2, 3])) if round_index % 2 else [1, 2, 3]
            with cluster.open_connection(1) as connection:
                if 1 not in node_ids:
                    connection.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; SET aggregate_cache = off")
                    connection.execute(DIGEST_QUERY)
                    time.sleep(5)
                delayed.stop_stream()
                cluster.kill_nodes(*node_ids)
                if len(node_ids) == 1:
                    cluster.wipe_nodes(*node_ids)
                cluster.start_nodes(*node_ids)
                cluster.wait_until_ready(*node_ids)
                wait_until(lambda: cluster.query_at(1, 1), "node_id=1 answers")
                results = [cluster.query_at(node_id, 1) for node_id in (1, 2, 3)]
                if 1 not in node_ids:
                    results.append(connection.execute(DIGEST_QUERY))
            for result in results:
                mismatch = cluster.find_mismatch(result)
                require(not mismatch, f"{round_index=} {mismatch}")
            log_event(f"{round_index=} restarted {node_ids=} deletion_objects={len(cluster.list_objects('deletions'))}")
            delayed.start_stream(0, 0.05)
        busy.stop_stream()
        cluster.require_exact_result(1, 2, 3)
        anomaly_count = cluster.get_source_column(1, busy.name, "anomaly_count")
        return anomaly_count == "0", f"{anomaly_count=} {checker.require_valid_history()}"


run_main("delayed_horizon_history", main)
