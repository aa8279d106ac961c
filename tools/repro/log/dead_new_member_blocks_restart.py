#!/usr/bin/env python3
"""P70: a node is added and dies before it has joined. After a restart of the other three, every source must resume."""

import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))
from cluster import get_micros, run_main, wait_until
from fault_cluster import create_fault_cluster, log_event, poll_until


def main() -> tuple[bool, str]:
    with create_fault_cluster() as cluster:
        cluster.memory = "1g"
        sources = cluster.start_cluster(3, 4)
        for source in sources:
            source.insert_rows(20000)
            source.start_stream(5, 0.02)
        if "--control" not in sys.argv:
            cluster.start_nodes(4)
            wait_until(lambda: "Placing source" in (cluster.directory / "node-1.log").read_text(), "a move to node 4 starts", 90)
            cluster.kill_nodes(4)
            log_event(cluster.describe_sources(1))
        time.sleep(3)
        cluster.kill_nodes(1, 2, 3)
        cluster.start_nodes(1, 2, 3)
        cluster.wait_for_sql(1)
        start_time = get_micros()
        poll_until(lambda: all(source.ingest.watermark > start_time for source in sources), 170 if "--wait" in sys.argv else 45)
        stopped_names = [source.name for source in sources if source.ingest.watermark <= start_time]
        log_event(cluster.describe_sources(1))
        log_event((cluster.directory / "node-1.log").read_text()[-690:])
        return not stopped_names, f"{stopped_names=} query={cluster.describe_query(1, 'SELECT count(*) FROM item')}"


if __name__ == "__main__":
    run_main("dead_new_member_blocks_restart", main)
