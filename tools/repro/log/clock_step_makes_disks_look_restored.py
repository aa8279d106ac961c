#!/usr/bin/env python3
"""After the clocks step back, nodes that crash take their own intact disks for other disks, and wait for an operator. Needs root and libfaketime.

P70: after all nodes stop, each source resumes by itself. docs/guarantees.md: only freshness depends on clocks.
The nodes start with clocks that are an hour ahead of the source's, and are then corrected. A log file that was created before the step and written
after it has a modification time before its creation time, like a restored file. The nodes are then
killed, and start in new PID namespaces, as after a reboot or in new containers.

libfaketime does not change the kernel's file times, so the script subtracts the step from each mtime and ctime that was set after it, with debugfs.
--control leaves out the step.
"""

import argparse
import os
import signal
import subprocess
import time
from pathlib import Path

from network_cluster import NetworkCluster, create_network_cluster, enter_network_namespace
from cluster import require, run_main
from disk_fault_history import DiskImage, enter_mount_namespace
from fault_cluster import log_event, poll_until

STEP_SECONDS = 3600


def shift_write_times(disk: DiskImage, paths: list[Path], step_time_nanos: int) -> None:
    statuses = [path.stat() for path in paths if path.is_relative_to(disk.path)]
    commands = [f"set_inode_field <{status.st_ino}> {field} @{int(status.st_mtime) - STEP_SECONDS}"
                for status in statuses if status.st_mtime_ns >= step_time_nanos for field in ("mtime", "ctime")]
    subprocess.run(["umount", disk.path], check=True)
    subprocess.run(["debugfs", "-w", "-f", "-", disk.image_path], input="\n".join(commands), text=True, capture_output=True, check=True)
    disk.mount_image()
    require(any(path.stat().st_ctime_ns < step_time_nanos - 60 * 10**9 for path in paths if path.is_relative_to(disk.path)),
            f"set-up failed: no ctime has changed in {disk.path}")


def kill_wrapped_nodes(cluster: NetworkCluster) -> None:
    """A node survives the end of its unshare process, despite --kill-child."""
    for process in cluster.processes.values():
        if process.poll() is None:
            for pid in Path(f"/proc/{process.pid}/task/{process.pid}/children").read_text().split():
                os.kill(int(pid), signal.SIGKILL)
            process.wait(30)


def main() -> tuple[bool, str]:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--nodes", type=int, default=3)
    parser.add_argument("--control", action="store_true")
    options = parser.parse_args()
    node_ids = range(1, options.nodes + 1)
    with create_network_cluster() as cluster:
        disks = [DiskImage(cluster.directory / f"node-{node_id}") for node_id in node_ids]
        for node_id, disk in zip(node_ids, disks):
            cluster.exit_stack.callback(disk.unmount_image)
            cluster.set_clock_offset(node_id, 0)
        source, = cluster.start_cluster(options.nodes)
        source.clock_offset = -STEP_SECONDS * 10**6
        source.insert_rows(1000, 1000)
        log_paths, step_time_nanos = list(cluster.directory.glob("node-*/log/*")), time.time_ns()
        for node_id in node_ids:
            cluster.set_clock_offset(node_id, 0 if options.control else -STEP_SECONDS)
        time.sleep(2)
        source.insert_rows(1000, 1000)
        cluster.require_exact_result(*node_ids)
        cluster.kill_nodes(*node_ids)
        for disk in [] if options.control else disks:
            shift_write_times(disk, log_paths, step_time_nanos)
        wrapper = cluster.directory / "start-in-pid-namespace"
        wrapper.write_text(f'#!/bin/sh\nexec unshare --pid --mount-proc --kill-child "{cluster.launcher}" "$@"\n')
        wrapper.chmod(0o755)
        cluster.launcher = str(wrapper)
        cluster.exit_stack.callback(kill_wrapped_nodes, cluster)
        cluster.start_nodes(*node_ids)
        source.ingest.send(source.generate_transaction([0]))
        if not poll_until(lambda: source.ingest.saved_sequence == len(source.log), 45):
            for node_id in node_ids:
                log_event((cluster.directory / f"node-{node_id}.log").read_text().splitlines()[-1])
            return False, "the source has not resumed 45 s after a restart on intact disks"
        cluster.require_exact_result(*node_ids)
        return True, "the source resumed after the restart"


enter_mount_namespace()
enter_network_namespace()
run_main("clock_step_makes_disks_look_restored", main)
