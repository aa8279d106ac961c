#!/usr/bin/env python3
"""After a column is widened to a larger scale and then to numeric, an insert that omits it gets the default with that scale.

P20: an omitted column gets its constant default. PostgreSQL stores 1 and 99.99; the mirror stores 1.000 and 99.990.
The control leaves out the intermediate type.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))

from cluster import encode_transaction, get_micros, run_main, start_cluster


def main() -> tuple[bool, str]:
    with start_cluster() as cluster:
        cluster.execute("CREATE TABLE item (id integer PRIMARY KEY, quantity integer DEFAULT 1, price numeric(4,2) DEFAULT 99.99)", "CREATE SOURCE shard")
        for type_name in ["numeric"] if "--control" in sys.argv else ["numeric(13,3)", "numeric"]:
            cluster.execute(f"ALTER TABLE item ALTER quantity TYPE {type_name}, ALTER price TYPE {type_name}")
        timestamp = get_micros()
        cluster.send_log("shard", encode_transaction(1, timestamp, [{"op": "insert", "table": "item", "row": {"id": 1}}]))
        rows = cluster.query_at(timestamp, "SELECT quantity, price FROM item").rows
        return rows == [("1", "99.99")], f"the omitted columns have {rows=}"


run_main("widened_default_gains_scale", main)
