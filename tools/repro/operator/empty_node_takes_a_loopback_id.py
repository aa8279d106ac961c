#!/usr/bin/env python3
"""A20: a second machine's node must not take the id of a paused one if both advertise a loopback address. Needs root.

The second machine is a network namespace. Once the original has stopped, the second node must start. --control uses one machine.
"""

import signal
import time

from procedures import IS_CONTROL

from cluster import LAUNCHER, run_main
from fault_cluster import FaultCluster, create_fault_cluster, poll_until


def try_start_node(cluster: FaultCluster) -> bool:
    """Return whether node 1 registers itself, which writes a catalog version."""
    catalog_paths = set((cluster.object_directory / "catalog").iterdir())
    cluster.start_nodes(1)
    process = cluster.processes[1]
    return poll_until(lambda: process.poll() is not None or set((cluster.object_directory / "catalog").iterdir()) != catalog_paths,
                      60) and process.poll() is None


def main() -> tuple[bool, str]:
    with create_fault_cluster() as original, create_fault_cluster() as second:
        original.memory = second.memory = "1g"
        second.object_directory, second.base_port = original.object_directory, original.base_port
        launcher = second.directory / "launcher"
        launcher.write_text(f"""#!/bin/sh\nexec unshare --net sh -c 'ip link set lo up && exec "$@"' sh "{LAUNCHER}" "$@"\n""")
        launcher.chmod(0o755)
        second.launcher = LAUNCHER if IS_CONTROL else str(launcher)
        source, = original.start_cluster(node_count=1)
        source.insert_rows(300, 100)
        original.processes[1].send_signal(signal.SIGSTOP)
        has_started = try_start_node(second)
        original.processes[1].send_signal(signal.SIGCONT)
        time.sleep(3)
        if has_started or original.processes[1].poll() is not None:
            return False, "the second node took the id of the paused one"
        refusal = (second.directory / "node-1.log").read_text().splitlines()[-1]
        original.kill_nodes(1, signal_number=signal.SIGTERM)
        return try_start_node(second), f"expected a start after the original has stopped; before that: {refusal}"


run_main("empty_node_takes_a_loopback_id", main)
