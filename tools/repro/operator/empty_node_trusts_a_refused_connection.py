#!/usr/bin/env python3
"""An empty node takes the id of a paused one whose address refuses connections, although that has the only copy of its log.

The original advertises an address at which nothing listens. The empty node must wait, and exit once the original resumes.
With --replace, `admin replace-node` must let it start, and the original must stop. --control advertises the real address.
"""

import signal
import sys
import time

from procedures import IS_CONTROL, get_http_address, run_command

from cluster import require, run_main
from fault_cluster import create_fault_cluster, poll_until


def main() -> tuple[bool, str]:
    with create_fault_cluster() as original, create_fault_cluster() as second:
        def read_second_log() -> str:
            return (second.directory / "node-1.log").read_text()

        original.memory = second.memory = "1g"
        second.object_directory = original.object_directory
        source, = original.start_cluster(node_count=1)
        source.insert_rows(300, 100)
        original.kill_nodes(1)
        original.extra_config = [] if IS_CONTROL else ['advertised_host = "127.0.0.2"']
        original.start_nodes(1)
        original.wait_for_sql(1)
        original.processes[1].send_signal(signal.SIGSTOP)
        second.start_nodes(1)
        poll_until(lambda: second.processes[1].poll() is not None or "admin replace-node 1" in read_second_log()
                   or second.execute_sql(1, "SELECT 1"), 60)
        if "--replace" in sys.argv and not IS_CONTROL:
            command = ("admin", "replace-node", "1", "--server", get_http_address(second, 1))
            status, output = run_command(*command)
            require(status == 0, f"admin replace-node has {status=}: {output}")
            second.wait_for_sql(1)
            status, output = run_command(*command)
            require(status != 0 and "node 1 is running" in output, f"the repeated command has {status=}: {output}")
            survivor, fenced = second, original
        else:
            survivor, fenced = original, second
        original.processes[1].send_signal(signal.SIGCONT)
        poll_until(lambda: any(cluster.processes[1].poll() is not None for cluster in (original, second)), 60)
        time.sleep(3)
        has_passed = survivor.processes[1].poll() is None and fenced.processes[1].poll() is not None
        return has_passed, f"original_status={original.processes[1].poll()}, second_status={second.processes[1].poll()}"


run_main("empty_node_trusts_a_refused_connection", main)
