#!/usr/bin/env python3
"""After `admin recover --lost-nodes`, an upload of a node that was only cut off replaces a data file of the recovered source.

An object's name starts with the log index of the entry that assigned its uploader. A recovery from a surviving log
continues that log's indexes, so its uploader can get the index that the lost members gave to theirs. Uploads are
unconditional, so the later one wins, and the rows of a committed checkpoint are gone without an error.

Both sides use one index if the leader has missed one heartbeat before the others' election. --control never ends the partition.
"""

from partition_recovery import check_recovered_rows, recover_behind_partition

from cluster import run_main
from fault_cluster import create_fault_cluster


def main() -> tuple[bool, str]:
    with create_fault_cluster() as cluster:
        return check_recovered_rows(cluster, *recover_behind_partition(cluster, heartbeat_count=1))


run_main("lost_node_overwrites_recovered_file", main)
