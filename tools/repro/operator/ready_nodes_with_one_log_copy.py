#!/usr/bin/env python3
"""After a cluster grows from one node to three, all nodes are ready while sources still have fewer than three members.

The rolling restart of docs/operations.md then stops those sources with its first step. --control starts all three nodes
before it creates the sources.
"""

import signal

from procedures import IS_CONTROL

from cluster import get_micros, run_main, wait_until
from fault_cluster import create_fault_cluster, log_event, poll_until

SOURCE_COUNT = 24
MEMBER_QUERY = "SELECT log_node_ids::text, count(*) FROM system.sources GROUP BY 1 ORDER BY 1"


def main() -> tuple[bool, str]:
    with create_fault_cluster() as cluster:
        cluster.memory = "1g"
        source, = cluster.start_cluster(3 if IS_CONTROL else 1)
        source.insert_rows(100, 100)
        source.start_stream(0)
        for number in range(2, SOURCE_COUNT + 1):
            cluster.execute_sql(1, f"CREATE SOURCE shard_{number}", f"ALTER SOURCE shard_{number} FINISH")
        if not IS_CONTROL:
            cluster.start_nodes(2, 3)
        wait_until(lambda: cluster.is_ready(1, 2, 3), "all nodes are ready", 100)
        members = cluster.describe_query(2, MEMBER_QUERY)
        log_event(f"all nodes are ready, with members {members}")
        cluster.kill_nodes(1, signal_number=signal.SIGTERM)
        timestamp = get_micros()
        has_passed = poll_until(lambda: cluster.query_at(2, timestamp), 15)
        return has_passed, f"all nodes were ready with members {members}; without node 1: {cluster.describe_query(2)}"


run_main("ready_nodes_with_one_log_copy", main)
