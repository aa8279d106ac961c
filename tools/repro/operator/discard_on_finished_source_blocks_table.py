#!/usr/bin/env python3
"""`admin discard-unreadable-rows` on a finished source makes the table fail for all sources, with no way to reload it.

One data file of the finished source shard_1 is missing. The command succeeds and advises a reload, which a finished source
refuses. Putting back the file then no longer helps. The command must refuse, or the reload must work.
--control leaves shard_1 open.
"""

import time

from procedures import IS_CONTROL, get_http_address, run_command

from cluster import require, run_main, wait_until
from fault_cluster import create_fault_cluster, log_event, poll_until


def main() -> tuple[bool, str]:
    with create_fault_cluster() as cluster:
        cluster.memory, cluster.extra_config = "1g", ["checkpoint_interval_seconds = 1"]
        damaged, intact = cluster.start_cluster(1, 2)
        damaged.insert_rows(5000)
        damaged.ingest.finish()
        if not IS_CONTROL:
            cluster.execute_sql(1, "ALTER SOURCE shard_1 FINISH")
        wait_until(lambda: cluster.list_objects("flush") and cluster.list_objects("checkpoint"), "a checkpoint exists")
        time.sleep(3)
        path = cluster.list_objects("flush")[-1]
        intact.insert_rows(100, 100)
        cluster.kill_nodes(1)
        content = path.read_bytes()
        path.unlink()
        cluster.start_nodes(1)
        cluster.wait_for_sql(1)
        log_event(cluster.describe_sources(1))
        status, output = run_command("admin", "discard-unreadable-rows", "shard_1", "--server", get_http_address(cluster, 1))
        require(status == 0 or not IS_CONTROL, output)
        time.sleep(3)
        path.write_bytes(content)
        sender_error = ""
        if status == 0:
            damaged.ingest, damaged.truncates_next = cluster.open_ingest("shard_1"), True
            damaged.ingest.send(damaged.generate_transaction(range(5000)))
            damaged.ingest.finish()
            sender_error = damaged.ingest.get_stderr().strip()
        intact.start_stream(0)
        has_passed = poll_until(lambda: cluster.execute_sql(1, "SELECT count(*) FROM item").rows == [("5100",)], 15)
        return has_passed, f"expected 5100 rows, got {cluster.describe_query(1)}; {output}; {sender_error=}"


run_main("discard_on_finished_source_blocks_table", main)
