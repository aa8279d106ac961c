#!/usr/bin/env python3
"""Adds many columns to a narrow table while its sender runs, and then sends 80,000 rows. No node may stop (P47, P74, P101).

--control starts the sender again after the ALTER TABLE, so that it has the new definition.
"""

import argparse
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))
from cluster import encode_heartbeat, encode_transaction, get_micros, run_main, wait_until
from fault_cluster import create_fault_cluster, create_insert, poll_until, start_thread

parser = argparse.ArgumentParser(description=__doc__)
parser.add_argument("--control", action="store_true")
parser.add_argument("--column-count", type=int, default=1000)
parser.add_argument("--memory", default="1g")
OPTIONS = parser.parse_args()


def encode_inserts(sequence: int, row_ids: range) -> bytes:
    timestamp = get_micros()
    return encode_transaction(sequence, timestamp, [create_insert("feature", id=row_id) for row_id in row_ids]) + encode_heartbeat(timestamp)


def main() -> tuple[bool, str]:
    with create_fault_cluster() as cluster:
        cluster.memory = OPTIONS.memory
        cluster.start_cluster(source_count=0)
        cluster.execute_sql(1, "CREATE TABLE feature (id bigint PRIMARY KEY)", "CREATE SOURCE shard_1")
        ingest = cluster.open_ingest("shard_1")
        ingest.send(encode_inserts(1, range(1)))
        wait_until(lambda: ingest.saved_sequence == 1, "sequence=1 is saved")
        cluster.execute_sql(1, "ALTER TABLE feature " + ", ".join(f"ADD c{index} text" for index in range(OPTIONS.column_count)))
        if OPTIONS.control:
            ingest.finish()
            ingest = cluster.open_ingest("shard_1")
        start_thread(ingest.send, encode_inserts(2, range(1, 80_000)))

        def list_stopped_node_ids() -> list[int]:
            return [node_id for node_id, process in cluster.processes.items() if process.poll() is not None]

        poll_until(lambda: ingest.saved_sequence == 2 or ingest.process.poll() is not None or len(list_stopped_node_ids()) == 3, 90)
        stopped_node_ids = list_stopped_node_ids()
        heap_error_count = sum(path.read_text().count("OutOfMemoryError") for path in cluster.directory.glob("node-*.log"))
        return (ingest.saved_sequence == 2 and not stopped_node_ids,
                f"{stopped_node_ids=} {heap_error_count=} saved_sequence={ingest.saved_sequence} {ingest.get_stderr()[-200:].strip()}")


if __name__ == "__main__":
    run_main("added_columns_expand_stale_batch", main)
