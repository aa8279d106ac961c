#!/usr/bin/env python3
"""A follower restarts after the other follower's disk has stalled under load, and the two healthy members save nothing until the stall ends (P69).

Release 0.3.0 resumes. With --restart-sender the stall is short but spans a sender's restart, and so a new term.
--restart-leader restarts the leader instead of the follower.
Needs root, as disk_fault_history.py does. --control stalls no disk.
"""

import sys
import time

from disk_fault_history import DiskImage, enter_mount_namespace

from cluster import get_micros, run_main
from fault_cluster import create_fault_cluster, poll_until

CHANGE_COUNT = 2500


def main() -> tuple[bool, str]:
    with create_fault_cluster() as cluster:
        cluster.memory = "1g"
        disk = DiskImage(cluster.directory / "node-3")
        cluster.exit_stack.callback(disk.unmount_image)
        source, = cluster.start_cluster()
        source.insert_rows(10000)
        source.start_stream(CHANGE_COUNT)
        time.sleep(5)
        if "--control" not in sys.argv:
            disk.set_frozen(True)
            cluster.exit_stack.callback(disk.set_frozen, False)
        if "--restart-sender" in sys.argv:
            time.sleep(5)
            source.restart_sender(source.ingest.saved_sequence)
            source.start_stream(CHANGE_COUNT)
            time.sleep(15)
        else:
            time.sleep(50)
        follower_id = 1 if cluster.get_source_column(1, source.name, "leader_node_id") == "2" else 2
        node_id = 3 - follower_id if "--restart-leader" in sys.argv else follower_id
        cluster.kill_nodes(node_id)
        cluster.start_nodes(node_id)
        timestamp = get_micros()
        is_saving = poll_until(lambda: source.ingest.watermark > timestamp, 45)
        return is_saving, f"within 45 s of the restart of {node_id=}, {is_saving=}: {cluster.describe_sources(3 - node_id)}"


enter_mount_namespace()
run_main("restart_beside_stalled_disk", main)
