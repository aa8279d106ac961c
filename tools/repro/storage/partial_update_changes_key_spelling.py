#!/usr/bin/env python3
"""An update whose row omits the key column must keep the stored key, also if its `key` has another text of equal value (P20).

--control uses the stored text in `key`.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))
from cluster import encode_heartbeat, encode_transaction, get_micros, run_main, wait_until
from fault_cluster import create_fault_cluster, create_insert

# Key type: stored text, equal text.
CASES = {"citext": ("Alice", "ALICE"), "numeric": ("1.0", "1.00")}


def main() -> tuple[bool, str]:
    with create_fault_cluster() as cluster:
        source, = cluster.start_cluster(1)
        inserts, updates, timestamp = [], [], get_micros()
        for key_type, texts in CASES.items():
            cluster.execute_sql(1, f"CREATE TABLE by_{key_type} (id {key_type} PRIMARY KEY, amount int, note text)")
            inserts.append(create_insert(f"by_{key_type}", id=texts[0], amount=1, note="n"))
            updates.append({"op": "update", "table": f"by_{key_type}", "key": {"id": texts["--control" not in sys.argv]}, "row": {"amount": 2}})
        source.ingest.kill()
        cluster.open_ingest(source.name).send(
            encode_transaction(1, timestamp - 1, inserts) + encode_transaction(2, timestamp, updates) + encode_heartbeat(timestamp))
        wait_until(lambda: cluster.query_at(1, timestamp), "the update is visible")
        actual = [cluster.describe_query(1, f"SELECT * FROM by_{key_type}") for key_type in CASES]
        expected = [str([(texts[0], "2", "n")]) for texts in CASES.values()]
        return actual == expected, f"{expected=} {actual=}"


run_main("partial_update_changes_key_spelling", main)
