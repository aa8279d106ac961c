#!/usr/bin/env python3
"""P7, P28, P74: a table has 224 values of 1 MiB among 480,000 small rows, and the small rows are deleted.

The rewrite that follows must keep a scan of the values working (--case scan), and replay must apply an update of another
column of those rows after a restart (--case update, the default). Both work without the deletion.
"""

import argparse
import itertools
import random
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))
from cluster import encode_heartbeat, encode_transaction, get_micros, run_main, wait_until
from fault_cluster import create_fault_cluster, create_insert, log_event, poll_until

BATCH_COUNT, VALUE_COUNT, VALUE_BYTES, SMALL_ROW_COUNT = 16, 14, 1 << 20, 30000
SCAN_QUERY = "SELECT count(*) FROM document WHERE body LIKE '%zz%'"
UPDATED_QUERY = "SELECT count(*) FROM document WHERE status = 1"


def main() -> tuple[bool, str]:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--case", choices=("update", "scan"), default="update")
    parser.add_argument("--nodes", type=int, default=1)
    parser.add_argument("--control", action="store_true", help="delete no row")
    options = parser.parse_args()
    with create_fault_cluster() as cluster:
        node_ids = range(1, options.nodes + 1)
        cluster.memory, cluster.extra_config = "1g", ["checkpoint_interval_seconds = 2"]
        cluster.start_nodes(*node_ids)
        cluster.wait_until_ready(*node_ids)
        cluster.execute_sql(1, "CREATE TABLE document (id bigint PRIMARY KEY, status integer, body text)", "CREATE SOURCE shard_1")
        ingest, sequences, generator = cluster.open_ingest("shard_1"), itertools.count(1), random.Random(1)

        def send_changes(changes: list[dict]) -> int:
            sequence, timestamp = next(sequences), get_micros()
            ingest.send(encode_transaction(sequence, timestamp, changes) + encode_heartbeat(timestamp))
            return sequence

        def save_changes(changes: list[dict]) -> None:
            sequence = send_changes(changes)
            wait_until(lambda: ingest.saved_sequence >= sequence, f"{sequence=} is saved")

        def send_heartbeats(duration: float) -> None:
            for _ in range(int(duration * 20)):
                ingest.send(encode_heartbeat(get_micros()))
                time.sleep(0.05)

        def restart_nodes() -> None:
            cluster.kill_nodes(*node_ids)
            cluster.start_nodes(*node_ids)
            cluster.wait_for_sql(*node_ids)

        def wait_for_updates(expected_count: int) -> bool:
            return poll_until(lambda: cluster.execute_sql(1, UPDATED_QUERY).rows == [(str(expected_count),)], 20)

        for index in range(BATCH_COUNT):
            changes = [create_insert("document", id=index * SMALL_ROW_COUNT + offset, status=0, body="x") for offset in range(SMALL_ROW_COUNT)]
            for offset in range(VALUE_COUNT):
                row = create_insert("document", id=-1 - index * VALUE_COUNT - offset, status=0, body=generator.randbytes(VALUE_BYTES // 2).hex())
                changes.insert(offset * SMALL_ROW_COUNT // VALUE_COUNT, row)
            save_changes(changes)
        send_heartbeats(5)
        if not options.control:
            save_changes([{"op": "delete", "table": "document", "key": {"id": row_id}} for row_id in range(BATCH_COUNT * SMALL_ROW_COUNT)])
        send_heartbeats(12)
        log_event(f"rewritten file sizes in MiB: {[path.stat().st_size >> 20 for path in cluster.list_objects('rewrite')]}")
        if options.case == "scan":
            result = cluster.describe_query(1, SCAN_QUERY)
            return result == "[('0',)]", f"{SCAN_QUERY}: {result}"
        for count in range(1, 5):
            restart_nodes()
            cluster.wait_until_ready(*node_ids)
            for sql in ("SELECT md5(body) FROM document WHERE id = -1", "SELECT sum(length(body)) FROM document"):
                log_event(cluster.describe_query(1, sql))
            send_changes([{"op": "update", "table": "document", "row": {"id": -count, "status": 1}}])
            if not wait_for_updates(count):
                log_event(f"{cluster.describe_sources(1)} ready={cluster.is_ready(*node_ids)}")
                restart_nodes()
                is_visible_after_restart = wait_for_updates(count)
                return False, (f"update {count} is saved, but not visible after 20 s; {is_visible_after_restart=} "
                               f"query={cluster.describe_query(1, UPDATED_QUERY)}")
            send_heartbeats(0.5)
        return True, "all 4 updates are visible"


if __name__ == "__main__":
    run_main("rewrite_merges_large_values", main)
