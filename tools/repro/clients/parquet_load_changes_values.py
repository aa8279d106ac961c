#!/usr/bin/env python3
"""`source load` exits 0 with other values than a Parquet file has. A refusal passes.

An exact single-precision amount loses cents in a numeric column, which release 0.3.0 loads exactly. The digits of a
duration are read as HHMM in a time column. Midnight in Tokyo becomes the day before in a date column.
--control writes a double, a time and midnight in UTC instead.
"""

import subprocess
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))
from cluster import LAUNCHER, encode_heartbeat, get_micros, require, run_main, start_cluster

PYARROW_PYTHON = "/var/tmp/livemirror-test-tools/adbc-client/bin/python"
IS_CONTROL = "--control" in sys.argv
CASES = [("numeric(12,2)", "[1234567.25], a.float64()" if IS_CONTROL else "[1234567.25], a.float32()", "1234567.25"),
         ("time", "[1800], a.time32('s')" if IS_CONTROL else "[1800], a.duration('s')", "00:30:00"),
         ("date", "[1799193600], a.timestamp('s', 'UTC')" if IS_CONTROL else "[1799161200], a.timestamp('s', 'Asia/Tokyo')", "2027-01-06")]


def main() -> tuple[bool, str]:
    mismatches = []
    with start_cluster() as cluster:
        cluster.execute("CREATE SOURCE shard")
        path = cluster.temporary_directory / "rows.parquet"
        for index, (column_type, array_arguments, expected) in enumerate(CASES):
            cluster.execute(f"CREATE TABLE t_{index} (id int PRIMARY KEY, v {column_type})")
            subprocess.run([PYARROW_PYTHON, "-c", "import sys, pyarrow as a, pyarrow.parquet as p; "
                            f"p.write_table(a.table({{'id': [1], 'v': a.array({array_arguments})}}), sys.argv[1])", path], check=True)
            load = subprocess.run([LAUNCHER, "source", "load", "--servers", f"127.0.0.1:{cluster.nodes[0]['ingest_port']}",
                                   "--source", "shard", "--table", f"t_{index}", path], capture_output=True, text=True)
            if load.returncode != 0:
                require(not IS_CONTROL and '"v"' in load.stderr, f"source load failed: {load.stderr}")
                continue
            timestamp = get_micros()
            cluster.send_log("shard", encode_heartbeat(timestamp))
            rows = cluster.query_at(timestamp, f"SELECT v FROM t_{index}").rows
            if rows != [(expected,)]:
                mismatches.append(f"{column_type}: expected={expected} actual={rows}")
    return not mismatches, f"mismatches={mismatches}"


run_main("parquet_load_changes_values", main)
