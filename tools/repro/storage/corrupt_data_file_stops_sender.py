#!/usr/bin/env python3
"""One unrepaired corrupt data file stops its source's sender, and so the snapshot of the undamaged tables.

After the damage to table item, the source writes only to table event. A small log_budget shortens the run.
--control damages nothing.
"""

import random
import signal
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))
from cluster import encode_heartbeat, encode_transaction, get_micros, require, run_main, wait_until
from fault_cluster import ModelSource, create_fault_cluster, create_insert, log_event, start_thread

LOG_BUDGET_MIB, TRANSACTION_COUNT, ROWS_PER_TRANSACTION, BODY_SIZE = 512, 1600, 16, 4096
STALL_SECONDS = 20
QUERY = "SELECT count(*) FROM event"


def send_events(source: ModelSource, sequences: range) -> None:
    """Send a fifth of log_budget. A source that cannot write a checkpoint may hold a tenth."""
    for sequence in sequences:
        changes = [create_insert("event", id=sequence * ROWS_PER_TRANSACTION + index, body=random.randbytes(BODY_SIZE // 2).hex())
                   for index in range(ROWS_PER_TRANSACTION)]
        source.ingest.send(encode_transaction(sequence, source.advance_clock(), changes) + encode_heartbeat(source.clock))


def main() -> tuple[bool, str]:
    is_control = "--control" in sys.argv
    with create_fault_cluster() as cluster:
        cluster.memory = "1g"
        cluster.extra_config = [f'log_budget = "{LOG_BUDGET_MIB}m"', "checkpoint_interval_seconds = 2"]
        source, other_source = cluster.start_cluster(node_count=1, source_count=2)
        cluster.execute_sql(1, "CREATE TABLE event (id bigint PRIMARY KEY, body text)")
        other_source.start_stream(0, 0.05)
        source.insert_rows(200_000, 200_000)
        wait_until(lambda: cluster.list_objects("flush") and cluster.list_objects("checkpoint"), "table item has a data file")
        # Later checkpoints show that the one with the data file is committed.
        earlier_checkpoints = set(cluster.list_objects("checkpoint"))
        wait_until(lambda: source.insert_rows(1, 1) or len(set(cluster.list_objects("checkpoint")) - earlier_checkpoints) > 1,
                   "two more checkpoints exist")
        cluster.kill_nodes(1, signal_number=signal.SIGTERM)
        path = max(cluster.list_objects("flush", "rewrite"), key=lambda path: path.stat().st_size)
        if not is_control:
            path.write_bytes(bytes(path.stat().st_size))
        cluster.start_nodes(1)
        cluster.wait_for_sql(1)
        if not is_control:
            wait_until(lambda: path.name in cluster.get_source_column(1, source.name, "error"), f"{path.name} is reported")
        log_event(cluster.describe_sources(1))

        sequences = range(len(source.log) + 1, len(source.log) + 1 + TRANSACTION_COUNT)
        start_thread(send_events, source, sequences)
        wait_until(lambda: int(cluster.execute_sql(1, QUERY).rows[0][0]) > 0, "table event has rows")
        saved_sequence, progress_time = 0, time.monotonic()
        while saved_sequence < sequences[-1] and time.monotonic() - progress_time < STALL_SECONDS:
            time.sleep(0.2)
            if source.ingest.saved_sequence > saved_sequence:
                saved_sequence, progress_time = source.ingest.saved_sequence, time.monotonic()
        require(source.ingest.process.poll() is None, f"the sender exited: {source.ingest.get_stderr()}")
        if saved_sequence < sequences[-1]:
            # The other source's progress excludes a stall of the whole node.
            timestamp = get_micros()
            wait_until(lambda: other_source.ingest.watermark >= timestamp, f"source={other_source.name} saves a heartbeat")
            require(not is_control, f"no progress without damage: {cluster.describe_sources(1)}")
            lag_seconds = (get_micros() - cluster.execute_sql(1, QUERY).get_snapshot()) // 1_000_000
            return False, (f"the sender is blocked by a corrupt file of another table: {saved_sequence=} "
                           f"expected_sequence={sequences[-1]} {lag_seconds=}")
        expected_count = TRANSACTION_COUNT * ROWS_PER_TRANSACTION
        wait_until(lambda: cluster.execute_sql(1, QUERY).rows == [(str(expected_count),)], f"table event has {expected_count=} rows")
        return True, f"{saved_sequence=} row_count={expected_count}"


run_main("corrupt_data_file_stops_sender", main)
