#!/usr/bin/env python3
"""After a key column is widened from real to double precision, the changes of a shard that has not migrated miss their rows.

docs/ingest.md says to alter the mirror first. A refusal of the ALTER TABLE passes. The control leaves it out.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))
from cluster import encode_transaction, get_micros, require, run_main, start_cluster
from pgwire import SqlError


def main() -> tuple[bool, str]:
    with start_cluster() as cluster:
        cluster.execute("CREATE TABLE tariff (max_weight real PRIMARY KEY, price integer)", "CREATE SOURCE shard")
        cluster.send_log("shard", encode_transaction(1, get_micros(), [
            {"op": "insert", "table": "tariff", "row": {"max_weight": 0.1, "price": 1}},
            {"op": "insert", "table": "tariff", "row": {"max_weight": 0.2, "price": 2}}]))
        if "--control" not in sys.argv:
            try:
                cluster.execute("ALTER TABLE tariff ALTER COLUMN max_weight TYPE double precision")
            except SqlError as error:
                require(error.sqlstate == "0A000", str(error))
        timestamp = get_micros()
        cluster.send_log("shard", encode_transaction(2, timestamp, [
            {"op": "delete", "table": "tariff", "key": {"max_weight": 0.1}},
            {"op": "update", "table": "tariff", "row": {"max_weight": 0.2, "price": 3}}]))
        rows = cluster.query_at(timestamp, "SELECT max_weight, price FROM tariff").rows
        return [price for _, price in rows] == ["3"], f"expected one row with price=3: {rows=}"


if __name__ == "__main__":
    run_main("widened_real_key_misses_rows", main)
