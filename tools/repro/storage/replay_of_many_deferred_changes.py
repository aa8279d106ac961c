#!/usr/bin/env python3
"""A 1g node must replay the deferred changes of a table once its corrupt data file is put back.

--case chooses many narrow rows, updates of few keys, or long rows. With --busy-sender, the source sends more than log_budget
during that replay, and another source must keep saving. --control damages nothing.
"""

import argparse
import random
import re
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))
from cluster import encode_heartbeat, get_micros, require, run_main, wait_until
from fault_cluster import create_fault_cluster, log_event, poll_until, start_thread

# The number of transactions, the rows of each, the size of a body, and whether all transactions write the same keys.
CASES = {"narrow": (1000, 10_000, 8, False), "hot": (10_000, 1000, 8, True), "medium": (100, 1000, 8000, False),
         "long": (800, 1, 1_000_000, False), "huge": (30, 1, 28_000_000, False)}


def main() -> tuple[bool, str]:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--case", choices=CASES, default="narrow")
    parser.add_argument("--silent-source", action="store_true", help="stop the horizon")
    parser.add_argument("--busy-sender", action="store_true")
    parser.add_argument("--control", action="store_true")
    options = parser.parse_args()
    transaction_count, row_count, body_size, is_hot = CASES[options.case]
    with create_fault_cluster() as cluster:
        cluster.memory, cluster.extra_config = "1g", ["checkpoint_interval_seconds = 2", 'log_budget = "512m"']
        cluster.start_nodes(1)
        cluster.wait_until_ready(1)
        cluster.execute_sql(1, "CREATE TABLE event (id text PRIMARY KEY, body text)", "CREATE SOURCE shard")
        if options.silent_source:
            cluster.execute_sql(1, "CREATE SOURCE silent")
            cluster.open_ingest("silent").send(encode_heartbeat(get_micros()))
        ingest = cluster.open_ingest("shard")

        def send_rows(sequence: int, prefix: int, count: int, size: int) -> None:
            timestamp, body = get_micros(), random.randbytes(size // 2).hex().encode()
            line = b'{"op":"update","table":"event","row":{"id":"event-%d-%d","body":"%s"}}\n'
            ingest.send(b'{"op":"begin","sequence":%d,"commit_timestamp":%d}\n' % (sequence, timestamp)
                        + b"".join(line % (prefix, index, body) for index in range(count))
                        + b'{"op":"commit"}\n' + encode_heartbeat(timestamp))

        send_rows(1, 1, 200_000, 8)
        wait_until(lambda: ingest.saved_sequence == 1 and cluster.list_objects("flush"), "table event has a data file")
        time.sleep(5)
        cluster.kill_nodes(1)
        path = max(cluster.list_objects("flush", "rewrite"), key=lambda path: path.stat().st_size)
        content = path.read_bytes()
        if not options.control:
            path.write_bytes(bytes(len(content)))
        cluster.start_nodes(1)
        for sequence in range(2, transaction_count + 2):
            send_rows(sequence, 2 if is_hot else sequence, row_count, body_size)
        wait_until(lambda: ingest.saved_sequence == transaction_count + 1, "all transactions are saved")
        time.sleep(5)
        log_event(f"deferred_bytes={sum(changes.stat().st_size for changes in cluster.list_objects('changes'))}")
        if options.busy_sender:
            other_source = cluster.create_source("other")
            other_source.start_stream(0, 0.02)
            wait_until(lambda: other_source.ingest.watermark > 0, "the other source saves a heartbeat")
        if not options.control:
            path.write_bytes(content)
        if options.busy_sender:
            time.sleep(6)
            sequences = range(transaction_count + 2, transaction_count + 1202)
            start_thread(lambda: [send_rows(sequence, 0, 1, 1_000_000) for sequence in sequences])
            max_lag_seconds, deadline = 0.0, time.monotonic() + 100
            while ingest.saved_sequence < sequences[-1] and time.monotonic() < deadline:
                time.sleep(2)
                lag_seconds = (get_micros() - other_source.ingest.watermark) / 1e6
                max_lag_seconds = max(max_lag_seconds, lag_seconds)
                log_event(f"{lag_seconds=} {cluster.describe_sources(1)}")
            return (max_lag_seconds < 5 and ingest.saved_sequence == sequences[-1],
                    f"the undamaged source has {max_lag_seconds=:.1f}; saved_sequence={ingest.saved_sequence}")
        start_time, expected_count = time.monotonic(), 200_000 + row_count * (1 if is_hot else transaction_count)
        statements = "SET snapshot_sources = 'shard'", "SELECT count(*) FROM event"
        has_rows = poll_until(lambda: cluster.processes[1].poll() is not None
                              or cluster.execute_sql(1, *statements).rows == [(str(expected_count),)], 90)
        repair_seconds = round(time.monotonic() - start_time)
        is_complete = has_rows and cluster.processes[1].poll() is None and poll_until(lambda: not cluster.list_objects("changes"), 60)
        errors = {re.sub(r"\d+", "", line): line for line in (cluster.directory / "node-1.log").read_text().splitlines()
                  if re.search("WARN |ERROR|Exception|Error", line)}
        for line in errors.values():
            log_event(line)
        require(cluster.processes[1].poll() is None, f"the node exited after the repair: {list(errors.values())[-1:]}")
        return is_complete, f"{has_rows=} {repair_seconds=} {cluster.describe_sources(1)}"


run_main("replay_of_many_deferred_changes", main)
