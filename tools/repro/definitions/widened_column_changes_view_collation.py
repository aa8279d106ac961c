#!/usr/bin/env python3
"""ALTER COLUMN ... TYPE resets a column's collation, so it must fail with 2BP01 if a view's answer depends on that (P67).

--control gives the column the default collation from the start.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))
from cluster import encode_transaction, get_micros, run_main, start_cluster
from fault_cluster import create_insert
from pgwire import SqlError


def main() -> tuple[bool, str]:
    with start_cluster() as cluster:
        collation = "" if "--control" in sys.argv else 'COLLATE "de-x-icu"'
        cluster.execute(f"CREATE TABLE customer (id integer PRIMARY KEY, name varchar(20) {collation})", "CREATE SOURCE shard",
                        "CREATE VIEW customer_a AS SELECT id, name::text COLLATE \"C\" AS name FROM customer WHERE name < 'B'")
        timestamp, query = get_micros(), "SELECT name FROM customer_a ORDER BY id"
        inserts = [create_insert("customer", id=index, name=name) for index, name in enumerate(("Ärmel", "adler", "Albers", "Zander"))]
        cluster.send_log("shard", encode_transaction(1, timestamp, inserts))
        expected = cluster.query_at(timestamp, query).rows
        try:
            cluster.execute("ALTER TABLE customer ALTER COLUMN name TYPE varchar(50)")
        except SqlError as error:
            return error.sqlstate == "2BP01", f"ALTER TABLE was refused: {error}"
        actual = cluster.query_at(timestamp, query).rows
        return actual == expected, f"ALTER TABLE succeeded; the view has {expected=} {actual=}"


run_main("widened_column_changes_view_collation", main)
