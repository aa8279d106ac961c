#!/usr/bin/env python3
"""After a recovery onto one node, a second `admin recover` discards that node's saved transactions and reports no loss.

A two-node cluster saves sequences 1 to 3. Node 2 stops, `admin recover` continues on node 1, and that saves sequences 4 to 6.
Node 1 then stops, and node 2 returns. The command must refuse without --lost-nodes, because only node 1 has 4 to 6.
--control leaves out the first recovery, so that both nodes save them.
"""

import time

from procedures import IS_CONTROL, get_http_address, run_command

from cluster import require, run_main
from fault_cluster import create_fault_cluster, poll_until


def main() -> tuple[bool, str]:
    with create_fault_cluster() as cluster:
        cluster.memory, cluster.extra_config = "1g", ["checkpoint_interval_seconds = 600"]
        source, = cluster.start_cluster(2)
        source.insert_rows(300, 100)
        time.sleep(1)
        if not IS_CONTROL:
            cluster.kill_nodes(2)
            status, output = run_command("admin", "recover", "--server", get_http_address(cluster, 1))
            require(status == 0, f"the first recovery failed: {output}")
        source.insert_rows(300, 100)
        source.ingest.kill()
        cluster.kill_nodes(1, 2)
        cluster.start_nodes(2)
        cluster.wait_for_sql(2)
        _, output = run_command("admin", "recover", "--server", get_http_address(cluster, 2))
        cluster.start_nodes(1)
        cluster.wait_for_sql(1)
        has_passed = poll_until(lambda: cluster.get_source_column(1, "shard_1", "saved_sequence") == "6", 15)
        return has_passed, f"expected saved_sequence=6, got {cluster.describe_sources(1)}; {output}"


run_main("second_recovery_discards_single_copy", main)
