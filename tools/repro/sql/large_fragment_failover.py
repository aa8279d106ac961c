#!/usr/bin/env python3
"""A node fails after its fragment of a join has delivered over 1 GiB. The query must return each row exactly once (P72).

--pause stops the node instead of killing it. --control has no fault. It needs 4 GB of spill space.
"""

import signal
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))
from cluster import require, run_main
from fault_cluster import create_fault_cluster, log_event

ROW_COUNT, ROW_BYTES = 160_000, 10_000
QUERY = (f"SELECT a.id, b.amount, rpad(a.amount::text, {ROW_BYTES}, b.id::text) "
         f"FROM item a JOIN item b ON b.id = {ROW_COUNT - 1} - a.id")


def read_written_bytes(pid: int) -> int:
    return int(Path(f"/proc/{pid}/io").read_text().split()[3])


def main() -> tuple[bool, str]:
    with create_fault_cluster() as cluster:
        cluster.extra_config.append('spill_limit = "5g"')
        source, = cluster.start_cluster()
        source.insert_rows(ROW_COUNT)
        source.start_stream(0)
        cluster.require_exact_result(1, 2, 3)
        serving_ids = cluster.get_node_ids(1, source.name, "serving_node_ids")
        gateway_id, = {1, 2, 3} - set(serving_ids)
        row_ids: list[int] = []
        with cluster.open_connection(gateway_id, 170) as connection:
            connection.execute("SET statement_timeout = 0")
            connection.execute("BEGIN")
            for result in connection.stream(QUERY, 1000):
                if not row_ids and "--control" not in sys.argv:
                    # The gateway can choose either replica.
                    sent_bytes, worker_id = max((read_written_bytes(cluster.processes[node_id].pid), node_id) for node_id in serving_ids)
                    require(1 << 30 < sent_bytes < ROW_COUNT * ROW_BYTES, f"the fragment must be in progress, but {sent_bytes=}")
                    cluster.processes[worker_id].send_signal(signal.SIGSTOP if "--pause" in sys.argv else signal.SIGKILL)
                    log_event(f"node_id={worker_id} failed after {sent_bytes=}")
                for row_id, amount, text in result.rows:
                    row_ids.append(int(row_id))
                    joined_id = ROW_COUNT - 1 - row_ids[-1]
                    expected_text = (str(source.amounts[row_ids[-1]]) + str(joined_id) * ROW_BYTES)[:ROW_BYTES]
                    require(int(amount) == source.amounts[joined_id] and text == expected_text, f"{row_id=} has wrong values")
        return sorted(row_ids) == list(range(ROW_COUNT)), f"row_count={len(row_ids)} distinct_count={len(set(row_ids))}"


run_main("large_fragment_failover", main)
