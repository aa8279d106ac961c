#!/usr/bin/env python3
"""During an upgrade from 0.5.0, a node that was declared lost replaces objects of the recovered source.

As in lost_node_overwrites_recovered_file.py, but only the cut-off leader is lost. The member that has saved with it restarts on an old
copy of its disk, with release 0.5.0. If `admin recover` refuses, that member is upgraded. --control never ends the partition.
"""

from partition_recovery import check_recovered_rows, recover_behind_partition
from procedures import IS_CONTROL, get_earlier_launcher

from cluster import run_main
from fault_cluster import create_fault_cluster


def main() -> tuple[bool, str]:
    with create_fault_cluster() as cluster:
        cluster.launcher = get_earlier_launcher("LIVEMIRROR_0_5_0")
        node_id, reused_names = recover_behind_partition(cluster, heartbeat_count=3, has_old_disk=True)
        # Rows vanish only if one of those is a data file that is still in use, which depends on the timing of the checkpoints.
        if reused_names and not IS_CONTROL:
            return False, f"a lost node has replaced objects of the recovered source, {sorted(reused_names)}"
        return check_recovered_rows(cluster, node_id, reused_names)


run_main("lost_node_overwrites_file_in_upgrade", main)
