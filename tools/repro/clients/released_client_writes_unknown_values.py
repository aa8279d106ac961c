#!/usr/bin/env python3
"""A client of release 0.4.0 writes a reused name to the new column, and stores NULL for an omitted DEFAULT now().

Its `ingest` and `source load` must be refused, and succeed after the remedy. --control sends only the valid rows.
"""

import os
import subprocess
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "lib"))

from cluster import encode_transaction, require, run_main
from fault_cluster import INGEST_OFFSET, create_fault_cluster, create_insert


def main() -> tuple[bool, str]:
    with create_fault_cluster() as cluster:
        cluster.start_cluster(node_count=1, source_count=0)
        cluster.execute_sql(1, "CREATE TABLE product (id int PRIMARY KEY, price int, created_on date DEFAULT now())", "CREATE SOURCE shop",
                            "ALTER TABLE product RENAME price TO old_price, ADD price int")
        options = ["--servers", f"127.0.0.1:{cluster.get_port(1, INGEST_OFFSET)}", "--source", "shop"]
        log_path, csv_path = cluster.directory / "log.jsonl", cluster.directory / "rows.csv"

        def send_row(sequence: int, **row: object) -> list[subprocess.CompletedProcess]:
            """Send `row` with `ingest` as `sequence`, and then with `source load`."""
            log_path.write_bytes(encode_transaction(sequence, sequence, [create_insert("product", **row)]))
            csv_path.write_text(",".join(row) + "\n" + ",".join(map(str, row.values())) + "\n")
            return [subprocess.run([os.environ["LIVEMIRROR_0_4_0"], *arguments], capture_output=True, text=True, timeout=60)
                    for arguments in (["ingest", *options, log_path], ["source", "load", *options, "--table", "product", csv_path])]

        invalid_rows = {"MIGRATED AT SEQUENCE": {"id": 1, "price": 10, "created_on": "2027-01-06"}, "created_on": {"id": 1, "old_price": 10}}
        for expected_text, row in ({} if "--control" in sys.argv else invalid_rows).items():
            for result in send_row(1, **row):
                if result.returncode == 0 or expected_text not in result.stderr:
                    return False, f"{row=} was not refused with {expected_text=}: status={result.returncode} {result.stderr}"
        results = send_row(1, id=1, old_price=10, created_on="2027-01-06")
        cluster.execute_sql(1, "ALTER TABLE product SET SOURCE shop MIGRATED AT SEQUENCE 3")
        for result in results + send_row(3, id=1, old_price=10, price=20, created_on="2027-01-06"):
            require(result.returncode == 0, f"a valid row was refused: {result.stderr}")
        rows = cluster.query_at(1, 4, "TABLE product").rows
        return rows == [("1", "10", "2027-01-06", "20")], f"{rows=}"


run_main("released_client_writes_unknown_values", main)
