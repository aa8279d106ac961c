#!/usr/bin/env python3
"""Each source inserts one row per transaction into each table. No node may run out of heap, and every value must be readable.

The options vary the counts of wide_tables_exhaust_heap.py. With --upgrade, release 0.3.0 takes the load until it runs out of
memory, and this release continues on its data.
"""

import argparse
import os
import time

from stress_support import describe_exits, read_node_log, save_node_logs
from cluster import LAUNCHER, Ingest, encode_heartbeat, encode_transaction, get_micros, require, run_main
from fault_cluster import FaultCluster, create_fault_cluster, log_event, poll_until, start_thread
from table_load import TableSet

parser = argparse.ArgumentParser(description=__doc__)
for option, default in {"nodes": 3, "sources": 6, "tables": 300, "columns": 100, "transactions": 5, "timeout": 300}.items():
    parser.add_argument(f"--{option}", type=int, default=default)
parser.add_argument("--senders", type=int, default=12, help="how many sources send at once")
parser.add_argument("--filled-columns", type=int, help="how many columns are not null; all by default")
parser.add_argument("--memory", default="1g")
parser.add_argument("--upgrade", action="store_true")
parser.add_argument("--control", action="store_true", help="use 10 tables")
OPTIONS = parser.parse_args()
TABLES = TableSet("table", 10 if OPTIONS.control else OPTIONS.tables, OPTIONS.columns, OPTIONS.filled_columns or OPTIONS.columns)


def send_rows(ingest: Ingest, first_timestamp: int) -> None:
    for sequence in range(1, OPTIONS.transactions + 1):
        timestamp = first_timestamp + sequence
        ingest.send(encode_transaction(sequence, timestamp, TABLES.create_inserts(sequence)) + encode_heartbeat(timestamp))
        time.sleep(1)


def count_memory_errors(cluster: FaultCluster) -> int:
    return sum(read_node_log(cluster, node_id).count("OutOfMemoryError") for node_id in cluster.processes)


def send_sources(cluster: FaultCluster, names: list[str], first_timestamp: int) -> str | None:
    """Return a description of the failure, or None once all transactions are saved."""
    for start in range(0, len(names), OPTIONS.senders):
        ingests = [cluster.open_ingest(name) for name in names[start:start + OPTIONS.senders]]
        for ingest in ingests:
            start_thread(send_rows, ingest, first_timestamp)

        def is_saved() -> bool:
            return all(ingest.saved_sequence == OPTIONS.transactions for ingest in ingests)

        poll_until(lambda: is_saved() or describe_exits(cluster) or any(ingest.process.poll() for ingest in ingests), OPTIONS.timeout)
        description = (f"saved_sequences={[ingest.saved_sequence for ingest in ingests]} exits={describe_exits(cluster)} "
                       f"memory_error_count={count_memory_errors(cluster)} {ingests[0].get_stderr()[-200:]}")
        log_event(description)
        if is_saved():
            poll_until(lambda: all(ingest.watermark == first_timestamp + OPTIONS.transactions for ingest in ingests), OPTIONS.timeout)
        for ingest in ingests:
            ingest.process.kill()
        if not is_saved() or count_memory_errors(cluster):
            return description
    return None


def main() -> tuple[bool, str]:
    with create_fault_cluster() as cluster:
        save_node_logs(cluster)
        cluster.memory = OPTIONS.memory
        cluster.launcher = os.environ["LIVEMIRROR_0_3_0"] if OPTIONS.upgrade else LAUNCHER
        cluster.start_nodes(*range(1, OPTIONS.nodes + 1))
        cluster.wait_until_ready(*cluster.processes)
        names = [f"shard_{index}" for index in range(OPTIONS.sources)]
        cluster.execute_sql(1, *(f"CREATE SOURCE {name}" for name in names))
        TABLES.create_tables(cluster)
        log_event(f"created {TABLES}")
        first_timestamp = get_micros()
        if OPTIONS.upgrade:
            require(send_sources(cluster, names, first_timestamp), "release 0.3.0 takes this load; choose larger counts")
            saved_sequences = {name: ingest.saved_sequence for name, ingest in zip(names, cluster.ingests)}
            cluster.kill_nodes(*cluster.processes)
            for path in cluster.directory.glob("node-*.log"):
                path.unlink()
            cluster.launcher = LAUNCHER
            cluster.start_nodes(*cluster.processes)
            require(poll_until(lambda: all(int(cluster.get_source_column(1, name, "saved_sequence") or 0) >= sequence
                                           for name, sequence in saved_sequences.items()), OPTIONS.timeout),
                    f"the upgraded cluster lacks {saved_sequences=}: {cluster.describe_sources(1)}")
        failure = send_sources(cluster, names, first_timestamp) or TABLES.find_mismatch(
            cluster, first_timestamp + OPTIONS.transactions, dict.fromkeys(names, OPTIONS.transactions))
        require(not failure, str(failure))
        require(not describe_exits(cluster) and not count_memory_errors(cluster), f"a node ran out of memory: {describe_exits(cluster)}")
        return True, f"every value of {TABLES} from {OPTIONS.sources} sources is right"


run_main("many_tables_and_sources", main)
