#!/usr/bin/env python3
"""D13: a replica that must catch up while other processes saturate its core must become ready.

Node 2 restarts under load. As its HTTP port opens, its threads move to one core with busy loops. --control has no loops.
"""

import os
import subprocess
import sys
import time
from contextlib import suppress
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))
from cluster import run_main, wait_until
from fault_cluster import HTTP_OFFSET, create_fault_cluster, get_http_status, poll_until

LOOP_COUNT = 0 if "--control" in sys.argv else 6
READY_TIMEOUT = 90


def main() -> tuple[bool, str]:
    with create_fault_cluster() as cluster:
        cluster.memory = "2g"
        cluster.extra_config = ["checkpoint_interval_seconds = 600"]
        source, = cluster.start_cluster()
        source.insert_rows(200000)
        source.start_stream(1000, 0.005)
        cluster.kill_nodes(2)
        time.sleep(15)
        cluster.start_nodes(2)
        wait_until(lambda: get_http_status(cluster.get_port(2, HTTP_OFFSET), "/health") == 200, "node 2 listens")
        core_ids = {max(os.sched_getaffinity(0))}
        for _ in range(LOOP_COUNT):
            loop = subprocess.Popen([sys.executable, "-c", "while True: pass"])
            cluster.exit_stack.callback(lambda loop=loop: (loop.kill(), loop.wait()))
            os.sched_setaffinity(loop.pid, core_ids)
        for thread_id in os.listdir(f"/proc/{cluster.processes[2].pid}/task"):
            with suppress(ProcessLookupError):
                os.sched_setaffinity(int(thread_id), core_ids)
        start_time = time.monotonic()
        is_ready = poll_until(lambda: cluster.is_ready(2), READY_TIMEOUT)
        return is_ready, f"node 2 is {'ready' if is_ready else 'not ready'} after {time.monotonic() - start_time:.0f} s"


run_main("restart_on_saturated_cores", main)
