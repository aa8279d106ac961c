#!/usr/bin/env python3
"""After ALTER TABLE widens a column, a new row that omits it gets the default as the old type rounded it.

PostgreSQL 18 gives the expected rows. The control creates the columns with the wide types.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))
from cluster import encode_transaction, get_micros, run_main
from postgres_source import Database, create_postgres_context

RATE_TYPE, FEE_TYPE = ("double precision", "numeric(12,4)") if "--control" in sys.argv else ("real", "numeric(8,2)")
STATEMENTS = [f"CREATE TABLE parcel (id int PRIMARY KEY, rate {RATE_TYPE} DEFAULT 0.1, fee {FEE_TYPE} DEFAULT 0.125)",
              "ALTER TABLE parcel ALTER rate TYPE double precision, ALTER fee TYPE numeric(12,4)"]
QUERY = "SELECT * FROM parcel ORDER BY id"


def main() -> tuple[bool, str]:
    with create_postgres_context() as context:
        cluster, database = context.cluster, Database(context.server, "postgres")
        cluster.execute("CREATE SOURCE shard")
        for sequence, statement in enumerate(STATEMENTS, 1):
            database.execute_sql(statement, f"INSERT INTO parcel VALUES ({sequence})")
            cluster.execute(statement)
            timestamp = get_micros()
            cluster.send_log("shard", encode_transaction(
                sequence, timestamp, [{"op": "insert", "table": "parcel", "row": {"id": sequence}}]))
        expected_rows, actual_rows = database.execute_sql(QUERY), cluster.query_at(timestamp, QUERY).rows
        return expected_rows == actual_rows, f"expected_rows={expected_rows} actual_rows={actual_rows}"


run_main("widened_default_stays_rounded", main)
