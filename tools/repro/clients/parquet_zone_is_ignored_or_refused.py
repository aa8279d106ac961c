#!/usr/bin/env python3
"""`source load` ignores the zone of INT96 timestamps, so midnight in Tokyo becomes the day before in a date column.

With --lower-case, it refuses a file whose zone is spelled "utc", which release 0.3.0 loads. --control writes INT64, and "UTC".
"""

import subprocess
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))
from cluster import LAUNCHER, encode_heartbeat, get_micros, require, run_main, start_cluster

PYARROW_PYTHON = "/var/tmp/livemirror-test-tools/adbc-client/bin/python"
IS_CONTROL = "--control" in sys.argv
EXPECTED_ROWS = [("2027-01-06",)]


def main() -> tuple[bool, str]:
    if "--lower-case" in sys.argv:
        epoch_second, zone, uses_int96 = 1799193600, "UTC" if IS_CONTROL else "utc", False
    else:
        epoch_second, zone, uses_int96 = 1799161200, "Asia/Tokyo", not IS_CONTROL
    with start_cluster() as cluster:
        cluster.execute("CREATE SOURCE shard; CREATE TABLE scan (id int PRIMARY KEY, day date)")
        path = cluster.temporary_directory / "rows.parquet"
        table = f"a.table({{'id': [1], 'day': a.array([{epoch_second}], a.timestamp('s', '{zone}'))}})"
        subprocess.run([PYARROW_PYTHON, "-c", "import sys, pyarrow as a, pyarrow.parquet as p; "
                        f"p.write_table({table}, sys.argv[1], use_deprecated_int96_timestamps={uses_int96})", path], check=True)
        load = subprocess.run([LAUNCHER, "source", "load", "--servers", f"127.0.0.1:{cluster.nodes[0]['ingest_port']}",
                               "--source", "shard", "--table", "scan", path], capture_output=True, text=True)
        require(load.returncode == 0, f"source load failed: {load.stderr}")
        timestamp = get_micros()
        cluster.send_log("shard", encode_heartbeat(timestamp))
        rows = cluster.query_at(timestamp, "SELECT day FROM scan").rows
        return rows == EXPECTED_ROWS, f"expected={EXPECTED_ROWS} actual={rows}"


run_main("parquet_zone_is_ignored_or_refused", main)
