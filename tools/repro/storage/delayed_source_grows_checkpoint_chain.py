#!/usr/bin/env python3
"""A source's checkpoint chain must stay bounded while another live source is always later than one checkpoint interval (P31).

shard_1 updates 1,000 rows. shard_2 sends only heartbeats, which are 4 s old. --control sends current ones.
"""

import argparse
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))
from cluster import run_main
from fault_cluster import create_fault_cluster, log_event

parser = argparse.ArgumentParser(description=__doc__)
parser.add_argument("--control", action="store_true")
parser.add_argument("--duration", type=int, default=120)
OPTIONS = parser.parse_args()
# A chain gets a new base after 64 checkpoints.
MAX_OBJECT_COUNT = 80


def main() -> tuple[bool, str]:
    with create_fault_cluster() as cluster:
        cluster.memory, cluster.extra_config = "1g", ["checkpoint_interval_seconds = 1"]
        active, delayed = cluster.start_cluster(node_count=1, source_count=2)
        delayed.clock_offset = 0 if OPTIONS.control else -4_000_000
        delayed.start_stream(0)
        active.insert_rows(1000, 1000)
        active.start_stream(100, 0.02)
        for _ in range(6):
            time.sleep(OPTIONS.duration / 6)
            object_count = len(cluster.list_objects("deletions"))
            log_event(f"deletion_objects={object_count} listings={len(cluster.list_objects('listing'))}")
        cluster.require_exact_result(1)
        return object_count <= MAX_OBJECT_COUNT, f"expected at most {MAX_OBJECT_COUNT} deletion objects, got {object_count}"


if __name__ == "__main__":
    run_main("delayed_source_grows_checkpoint_chain", main)
