#!/usr/bin/env python3
"""If all sources are finished, one query on a node with a fast clock blocks that node's CREATE SNAPSHOT, also after the clock is corrected. Needs libfaketime.

docs/guarantees.md: only freshness depends on clocks. P224: a named snapshot without AT is at the current time.
A snapshot of finished sources takes the gateway's own wall clock, and the gateway never chooses a lower one afterwards.
--control leaves the clock alone.
"""

import sys
import time

from network_cluster import create_network_cluster, enter_network_namespace
from cluster import get_micros, run_main
from fault_cluster import DIGEST_QUERY, log_event
from pgwire import SqlError


def main() -> tuple[bool, str]:
    with create_network_cluster() as cluster:
        cluster.extra_config = ["checkpoint_interval_seconds = 2"]
        cluster.set_clock_offset(3, 0)
        source, = cluster.start_cluster()
        source.insert_rows(1000, 1000)
        source.ingest.finish()
        cluster.execute_sql(1, f"ALTER SOURCE {source.name} FINISH", "CREATE SNAPSHOT earlier")
        cluster.set_clock_offset(3, 0 if "--control" in sys.argv else 3600)
        time.sleep(2)
        cluster.execute_sql(3, DIGEST_QUERY)
        cluster.set_clock_offset(3, 0)
        time.sleep(3)
        log_event(f"snapshot_timestamp is {(cluster.execute_sql(3, DIGEST_QUERY).get_snapshot() - get_micros()) / 1e6:.0f} s ahead")
        try:
            cluster.execute_sql(3, "SET statement_timeout = '25s'", "CREATE SNAPSHOT later")
        except SqlError as error:
            if error.sqlstate != "57014":
                raise
            log_event(cluster.describe_query(1, "SELECT * FROM system.snapshots"))
            return False, "CREATE SNAPSHOT did not end in 25 s, although all clocks are correct again"
        return True, "the snapshot became ready"


enter_network_namespace()
run_main("fast_clock_blocks_snapshot_of_finished_sources", main)
