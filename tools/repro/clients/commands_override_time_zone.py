#!/usr/bin/env python3
"""`sql` uses its machine's time zone, and `export --query` uses UTC, whatever the role has. The control has UTC everywhere."""

import os
import subprocess
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))
from cluster import LAUNCHER, encode_transaction, get_micros, run_main, start_cluster

ROLE_ZONE, MACHINE_ZONE = ("UTC", "UTC") if "--control" in sys.argv else ("Asia/Tokyo", "America/New_York")
QUERY = "SELECT count(*) FROM scan WHERE scanned_at::date = '2027-01-06'"


def main() -> tuple[bool, str]:
    with start_cluster() as cluster:
        def run_command(*arguments: str) -> str:
            return subprocess.run([LAUNCHER, *arguments, "--port", str(cluster.nodes[0]["sql_port"])], check=True, text=True,
                                  capture_output=True, env={**os.environ, "TZ": MACHINE_ZONE}, timeout=60).stdout

        cluster.execute("CREATE TABLE scan (id int PRIMARY KEY, scanned_at timestamptz); CREATE SOURCE shard",
                        f"ALTER ROLE livemirror SET TimeZone = '{ROLE_ZONE}'")
        timestamp, path = get_micros(), cluster.temporary_directory / "count.csv"
        cluster.send_log("shard", encode_transaction(1, timestamp, (
            {"op": "insert", "table": "scan", "row": {"id": hour, "scanned_at": f"2027-01-06 {hour}:00Z"}} for hour in range(24))))
        (expected_count,), = cluster.query_at(timestamp, f"SET TimeZone = '{ROLE_ZONE}'", QUERY).rows
        sql_count = run_command("sql", "-c", QUERY).splitlines()[2].strip()
        run_command("export", "--query", QUERY, str(path))
        export_count = path.read_text().split()[1]
        return (expected_count == sql_count == export_count,
                f"expected_count={expected_count} sql_count={sql_count} export_count={export_count}")


run_main("commands_override_time_zone", main)
