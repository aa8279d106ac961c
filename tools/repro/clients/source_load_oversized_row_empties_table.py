#!/usr/bin/env python3
"""`source load` finds a row above 30 MiB only after it has truncated the table, so the refused load destroys its rows.

In the control that row has an invalid key instead, which the first pass finds.
"""

import subprocess
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))

from cluster import LAUNCHER, encode_heartbeat, encode_transaction, get_micros, require, run_main, start_cluster


def main() -> tuple[bool, str]:
    last_line = "invalid,text" if "--control" in sys.argv else "0," + "x" * (31 << 20)
    with start_cluster() as cluster:
        cluster.execute("CREATE TABLE note (id int PRIMARY KEY, body text)", "CREATE SOURCE shard_1")
        timestamp = get_micros()
        insert = {"op": "insert", "table": "note", "row": {"id": 1, "body": "saved"}}
        cluster.send_log("shard_1", encode_transaction(1, timestamp, [insert]) + encode_heartbeat(timestamp))
        path = cluster.temporary_directory / "note.csv"
        path.write_text("\n".join(["id,body", *(f"{row_id},text" for row_id in range(1, 25001)), last_line]) + "\n")
        load = subprocess.run([LAUNCHER, "source", "load", "--servers", f"127.0.0.1:{cluster.nodes[0]['ingest_port']}",
                               "--source", "shard_1", "--table", "note", str(path)], capture_output=True, text=True)
        require(load.returncode != 0, "the load was not refused")
        timestamp = get_micros()
        cluster.send_log("shard_1", encode_heartbeat(timestamp))
        rows = cluster.query_at(timestamp, "SELECT body FROM note LIMIT 2").rows
        return rows == [("saved",)], f"after the refused load, rows={rows}"


run_main("source_load_oversized_row_empties_table", main)
