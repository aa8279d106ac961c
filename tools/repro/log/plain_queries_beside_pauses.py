#!/usr/bin/env python3
"""One source is 20 s behind, and each node is paused for 4 s in turn. Every query without settings must return the right answer.

--control leaves out the pauses.
"""

import signal
import sys
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))
from cluster import run_main
from fault_cluster import DIGEST_QUERY, SQL_OFFSET, FaultCluster, create_fault_cluster, log_event
from pgwire import Connection, SqlError

NODE_IDS, CLIENT_COUNT, DELAY_SECONDS, PAUSE_SECONDS, RESUME_SECONDS, PAUSE_COUNT = (1, 2, 3), 9, 20, 4, 3, 12


def run_queries(cluster: FaultCluster, client_index: int, deadline: float) -> Counter[str]:
    counts: Counter[str] = Counter()
    with Connection(cluster.get_port(NODE_IDS[client_index % len(NODE_IDS)], SQL_OFFSET), timeout=60) as connection:
        connection.execute(f"SET aggregate_cache = {'on' if client_index % 2 else 'off'}")
        while time.monotonic() < deadline:
            try:
                counts[cluster.find_mismatch(connection.execute(DIGEST_QUERY)) or "answered"] += 1
            except SqlError as error:
                log_event(f"{client_index=}: {error}")
                counts[error.sqlstate] += 1
            time.sleep(0.02)
    return counts


def main() -> tuple[bool, str]:
    with create_fault_cluster() as cluster:
        sources = cluster.start_cluster(source_count=3)
        sources[0].clock_offset = -DELAY_SECONDS * 1_000_000
        for source in sources:
            source.insert_rows(5000)
            source.start_stream(20, 0.02)
        cluster.require_exact_result(*NODE_IDS)
        deadline = time.monotonic() + PAUSE_COUNT * (PAUSE_SECONDS + RESUME_SECONDS)
        with ThreadPoolExecutor(CLIENT_COUNT) as executor:
            results = executor.map(lambda index: run_queries(cluster, index, deadline), range(CLIENT_COUNT))
            for pause_index in range(0 if "--control" in sys.argv else PAUSE_COUNT):
                process = cluster.processes[NODE_IDS[pause_index % len(NODE_IDS)]]
                time.sleep(RESUME_SECONDS)
                process.send_signal(signal.SIGSTOP)
                time.sleep(PAUSE_SECONDS)
                process.send_signal(signal.SIGCONT)
            counts = sum(results, Counter())
    return counts.keys() == {"answered"}, str(dict(counts))


run_main("plain_queries_beside_pauses", main)
