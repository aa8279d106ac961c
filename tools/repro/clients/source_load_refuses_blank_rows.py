#!/usr/bin/env python3
"""With --null, source load refuses a CSV file that ends with two blank rows as a repeated key, if all columns are text.

Release 0.3.0 skips both rows. The control's file has no blank rows.
"""

import subprocess
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))

from cluster import LAUNCHER, run_main, start_cluster


def main() -> tuple[bool, str]:
    with start_cluster() as cluster:
        cluster.execute("CREATE TABLE country (code text PRIMARY KEY, name text)", "CREATE SOURCE shard")
        file = cluster.temporary_directory / "country.csv"
        file.write_text("code,name\nde,Germany\nxx,NULL\n" + ("" if "--control" in sys.argv else ",\n,\n"))
        result = subprocess.run([LAUNCHER, "source", "load", "--servers", f"127.0.0.1:{cluster.nodes[0]['ingest_port']}",
                                 "--source", "shard", "--table", "country", "--null", "NULL", str(file)],
                                capture_output=True, text=True, timeout=60)
        if result.returncode != 0:
            return False, f"source load failed: stderr={result.stderr.strip()}"
        rows = cluster.query_at(1, "SELECT * FROM country ORDER BY code").rows
        return rows == [("de", "Germany"), ("xx", None)], f"rows={rows}"


run_main("source_load_refuses_blank_rows", main)
