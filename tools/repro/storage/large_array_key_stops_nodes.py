#!/usr/bin/env python3
"""A row of 12 MB whose key is a numeric array or a jsonb array must be replayed or refused, and stop no node (P28, P71, P74).

--control stores the same value in a column that is not the key.
"""

import argparse
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))
from cluster import encode_heartbeat, encode_transaction, get_micros, run_main
from fault_cluster import FaultCluster, create_fault_cluster, create_insert, poll_until


def list_stopped_nodes(cluster: FaultCluster) -> list[int]:
    return [node_id for node_id, process in cluster.processes.items() if process.poll() is not None]


def count_heap_errors(cluster: FaultCluster) -> int:
    return sum(path.read_text().count("OutOfMemoryError") for path in cluster.directory.glob("node-*.log"))


def main() -> tuple[bool, str]:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--type", choices=("numeric[]", "jsonb"), default="numeric[]")
    parser.add_argument("--control", action="store_true")
    options = parser.parse_args()
    with create_fault_cluster() as cluster:
        live, = cluster.start_cluster()
        live.insert_rows(5000)
        live.start_stream(5, 0.02)
        cluster.execute_sql(1, f"CREATE TABLE series (id bigint, points {options.type}, PRIMARY KEY ({'id' if options.control else 'points'}))",
                            "CREATE SOURCE writer WITH (staged = true)")
        ingest, timestamp = cluster.open_ingest("writer"), get_micros()
        points = ("[%s]" if options.type == "jsonb" else "{%s}") % ("1," * 6_000_000 + "1")
        ingest.send(encode_transaction(1, timestamp, [create_insert("series", id=1, points=points)]) + encode_heartbeat(timestamp))
        poll_until(lambda: ingest.saved_sequence or ingest.process.poll() is not None or list_stopped_nodes(cluster), 45)
        poll_until(lambda: list_stopped_nodes(cluster), 15 if options.control else 75)
        stopped_ids, error_count = list_stopped_nodes(cluster), count_heap_errors(cluster)
        if not stopped_ids and not error_count:
            cluster.require_exact_result(1, 2, 3)
            return ingest.saved_sequence == 1 or ingest.process.poll() is not None, f"saved_sequence={ingest.saved_sequence} {ingest.get_stderr()}"
        ingest.kill()
        cluster.kill_nodes(1, 2, 3)
        cluster.start_nodes(1, 2, 3)
        poll_until(lambda: list_stopped_nodes(cluster), 45)
        return False, (f"expected 3 running nodes and no OutOfMemoryError, got stopped node_ids={stopped_ids} and {error_count=}; after a restart "
                       f"without the sender, stopped node_ids={list_stopped_nodes(cluster)} and error_count={count_heap_errors(cluster)}: "
                       f"{cluster.describe_sources(2)}")


run_main("large_array_key_stops_nodes", main)
