#!/usr/bin/env python3
"""While one source is silent, 0.1 s of a fast clock on another makes max_staleness refuse its fresh snapshots long afterwards (P43, P51).

--control keeps the first source live.
"""

import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))
from cluster import get_micros, run_main
from fault_cluster import DIGEST_QUERY, create_fault_cluster
from pgwire import SqlError

SETTINGS = "SET excluded_sources = 'shard_1'", "SET max_staleness = '300ms'", "SET staleness_wait = '5s'"


def main() -> tuple[bool, str]:
    with create_fault_cluster() as cluster:
        silent_source, live_source = cluster.start_cluster(source_count=2)
        for source in (silent_source, live_source):
            source.insert_rows(5000)
            source.start_stream(0)
        if "--control" not in sys.argv:
            silent_source.stop_stream()
        cluster.execute_sql(1, *SETTINGS, DIGEST_QUERY)
        live_source.clock_offset = 1_000_000
        time.sleep(0.1)
        live_source.clock_offset = 0
        time.sleep(20)
        lag_micros = get_micros() - cluster.execute_sql(1, SETTINGS[0], DIGEST_QUERY).get_snapshot()
        try:
            cluster.execute_sql(1, *SETTINGS, DIGEST_QUERY)
        except SqlError as error:
            return False, f"20 s after the clock was corrected, at {lag_micros=}: {error}"
        return True, f"the query was answered at {lag_micros=}"


run_main("corrected_source_clock_keeps_refusals", main)
