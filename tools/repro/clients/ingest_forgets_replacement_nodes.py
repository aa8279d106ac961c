#!/usr/bin/env python3
"""A running `ingest` follows its source to new nodes, but fetches definitions only from the nodes that it knew at its last fetch.

Nodes 1 to 3 are replaced by nodes 4 to 6, with `admin drain`. The next ALTER TABLE must not stop the sender (P101, P126).
--control leaves one drained node running.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))
from cluster import get_micros, require, run_main
from fault_cluster import create_fault_cluster, poll_until

TIMEOUT_SECONDS = 330 if "--until-exit" in sys.argv else 30


def main() -> tuple[bool, str]:
    with create_fault_cluster() as cluster:
        cluster.memory = "1g"
        source, = cluster.start_cluster()
        source.insert_rows(5000)
        source.start_stream(5, 0.05)
        cluster.start_nodes(4, 5, 6)
        cluster.wait_until_ready(4, 5, 6)
        for node_id in (1, 2, 3):
            require(cluster.run_admin(4, "drain", str(node_id)), f"the drain of {node_id=} failed")
            if node_id < 3 or "--control" not in sys.argv:
                cluster.kill_nodes(node_id)
        timestamp = get_micros()
        require(poll_until(lambda: source.ingest.watermark > timestamp, 30), "the sender did not follow its source to the new nodes")
        cluster.execute_sql(4, "ALTER TABLE item ADD COLUMN note text")
        timestamp = get_micros() + 1_000_000
        if not poll_until(lambda: source.ingest.watermark > timestamp, TIMEOUT_SECONDS):
            return False, (f"the sender saved nothing for {TIMEOUT_SECONDS} s after ALTER TABLE: status={source.ingest.process.poll()} "
                           f"stderr={source.ingest.get_stderr()!r} {cluster.describe_sources(4)}")
        cluster.require_exact_result(4)
        return True, "the sender continued after ALTER TABLE on the new nodes"


run_main("ingest_forgets_replacement_nodes", main)
