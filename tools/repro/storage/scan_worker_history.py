#!/usr/bin/env python3
"""Checks striped scans against the model while scan workers and replicas are killed, paused and cut off, and files are rewritten."""

import argparse
import random
import signal
import sys
import time
from collections import Counter
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))
from cluster import require, run_main, wait_until
from fault_cluster import DIGEST_QUERY, FaultCluster, create_fault_cluster, log_event, start_thread
from pgwire import Connection, Result, SqlError

REPLICA_IDS, WORKER_IDS = (1, 2, 3), (4, 5)
GATEWAY_ID = 1
FAULTS = [(fault, node_ids) for fault in ("kill", "pause", "isolate", "cut_link") for node_ids in (WORKER_IDS, REPLICA_IDS[1:])]
FAULTS += [("wipe", WORKER_IDS), ("kill_all", WORKER_IDS)]
# An expression hides that the groups are those of _source, which would keep each source on one node.
STRIPED_QUERY = "SELECT _source || '', count(*), sum(amount), max(sequence) FROM item GROUP BY 1"
EXCHANGE_QUERY = ("SELECT name, sum(copies * copies), sum(amount), max(sequence) FROM (SELECT _source || '' AS name, id + 0, count(*) AS copies,"
                  " sum(amount) AS amount, max(sequence) AS sequence FROM item GROUP BY 1, 2) q GROUP BY 1")
JOIN_QUERY = ("SELECT a._source, count(*), sum(a.amount), max(b.sequence) FROM item a"
              " JOIN item b ON a._source = b._source AND a.id = b.id GROUP BY 1")
CURSOR_QUERY = "SELECT _source, amount, sequence FROM item WHERE amount >= 0"


def read_cursor(connection: Connection) -> Result:
    """Read CURSOR_QUERY slowly, and return its rows' digests in the form of DIGEST_QUERY."""
    digests: dict[str, tuple[int, int, int]] = {}
    for result in connection.stream(CURSOR_QUERY, 10000):
        for name, amount, sequence in result.rows:
            row_count, amount_sum, max_sequence = digests.get(name, (0, 0, 0))
            digests[name] = row_count + 1, amount_sum + int(amount), max(max_sequence, int(sequence))
        time.sleep(0.3)
    result.rows = [(name, *digest) for name, digest in digests.items()]
    return result


class ScanChecker:
    """No fault affects the gateway or both replicas of a source, so each query must succeed."""

    def __init__(self, cluster: FaultCluster) -> None:
        self.cluster, self.is_running = cluster, True
        self.counts: Counter[str] = Counter()
        self.violations: list[str] = []
        queries = {"aggregate": STRIPED_QUERY, "by_source": DIGEST_QUERY, "exchange": EXCHANGE_QUERY, "join": JOIN_QUERY,
                   "cursor": CURSOR_QUERY, "transaction": STRIPED_QUERY, "named": STRIPED_QUERY}
        self.threads = [start_thread(self.run_queries, kind, sql) for kind, sql in queries.items()]

    def run_queries(self, kind: str, sql: str) -> None:
        generator = random.Random(f"{self.cluster.seed}{kind}")
        while self.is_running and not self.cluster.is_stopped:
            try:
                with self.cluster.open_connection(GATEWAY_ID, 90) as connection:
                    connection.execute("SET statement_timeout = '60s'; SET aggregate_cache = off; SET exchange_min_rows = 1000;"
                                       f" SET scan_stripe_rows = {generator.choice((37, 1000, 8192))}")
                    if kind == "named":
                        connection.execute("SET snapshot_name = first")
                    elif kind == "transaction":
                        connection.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT count(*) FROM item")
                        time.sleep(generator.uniform(0, 8))
                    mismatch = self.cluster.find_mismatch(read_cursor(connection) if kind == "cursor" else connection.execute(sql))
            except (OSError, SqlError, AssertionError) as error:
                mismatch = repr(error)
            self.counts[kind] += 1
            if mismatch:
                self.violations.append(f"{kind}: {mismatch}")
                log_event(self.violations[-1])
            time.sleep(0.05)

    def require_valid_history(self) -> str:
        self.is_running = False
        for thread in self.threads:
            thread.join()
        require(not self.violations and len(self.counts) == len(self.threads), f"{dict(self.counts)} {self.violations[:1]}")
        return str(dict(self.counts))


def start_nodes(cluster: FaultCluster, *node_ids: int) -> None:
    for node_id in node_ids:
        cluster.extra_config = ["checkpoint_interval_seconds = 2", f"scan_worker = {str(node_id in WORKER_IDS).lower()}"]
        cluster.start_nodes(node_id)


def wait_for_workers(cluster: FaultCluster) -> None:
    settings = "SET aggregate_cache = off; SET scan_stripe_rows = 1000"
    wait_until(lambda: f"Fragments on scan workers: {len(WORKER_IDS)}" in str(
        cluster.execute_sql(GATEWAY_ID, settings, "EXPLAIN ANALYZE " + STRIPED_QUERY).rows), "a scan uses all workers", 90)


def inject_fault(cluster: FaultCluster, fault: str, node_id: int, generator: random.Random) -> None:
    seconds = generator.uniform(1, 5)
    log_event(f"{fault=} {node_id=} {seconds=:.1f}")
    if fault == "pause":
        cluster.processes[node_id].send_signal(signal.SIGSTOP)
        time.sleep(seconds)
        cluster.processes[node_id].send_signal(signal.SIGCONT)
    elif fault in ("isolate", "cut_link"):
        peer_ids = cluster.processes if fault == "isolate" else [generator.choice(REPLICA_IDS if node_id in WORKER_IDS else WORKER_IDS)]
        cluster.blocked_links.update(link for peer_id in peer_ids for link in ((node_id, peer_id), (peer_id, node_id)))
        time.sleep(seconds)
        cluster.blocked_links.clear()
    else:
        node_ids = WORKER_IDS if fault == "kill_all" else (node_id,)
        cluster.kill_nodes(*node_ids)
        if fault == "wipe":
            cluster.wipe_nodes(node_id)
        time.sleep(seconds)
        start_nodes(cluster, *node_ids)


def main() -> tuple[bool, str]:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--faults", type=int, default=len(FAULTS))
    parser.add_argument("--s3", action="store_true")
    arguments = parser.parse_args()
    generator = random.Random(arguments.seed)
    with create_fault_cluster(arguments.seed) as cluster:
        cluster.enable_peer_proxies(len(REPLICA_IDS + WORKER_IDS))
        if arguments.s3:
            cluster.enable_s3(len(REPLICA_IDS + WORKER_IDS))
        cluster.extra_config = ["checkpoint_interval_seconds = 2"]
        sources = cluster.start_cluster(len(REPLICA_IDS), 2)
        for source in sources:
            source.insert_rows(50000)
        start_nodes(cluster, *WORKER_IDS)
        for source, change_count in zip(sources, (200, 40)):
            source.start_stream(change_count)
        cluster.require_exact_result(GATEWAY_ID)
        cluster.execute_sql(GATEWAY_ID, "CREATE SNAPSHOT first")
        wait_for_workers(cluster)
        checker = ScanChecker(cluster)
        faults = generator.sample(FAULTS, len(FAULTS))
        rewrite_count = 0
        for index in range(arguments.faults):
            fault, node_ids = faults[index % len(faults)]
            time.sleep(generator.uniform(0.5, 2))
            rewrite_count = max(rewrite_count, int(cluster.execute_sql(GATEWAY_ID, "SELECT sum(rewrite_count) FROM system.tables").rows[0][0] or 0))
            inject_fault(cluster, fault, generator.choice(node_ids), generator)
            cluster.wait_until_ready(*cluster.processes)
            wait_for_workers(cluster)
        summary = checker.require_valid_history()
        require(rewrite_count > 0, "no file was rewritten")
        cluster.require_exact_result(*cluster.processes)
        wait_until(lambda: not cluster.execute_sql(GATEWAY_ID, "SELECT 1 FROM system.pins").rows, "all pins are released")
    return True, f"{summary} {rewrite_count=}"


run_main("scan_worker_history", main)
