#!/usr/bin/env python3
"""A reader's cast that could be implicit runs on the rows that a view filters, and its error quotes their values.

--control leaves out the filtered row.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))

from cluster import encode_transaction, get_micros, run_main, shorten_text, start_cluster  # noqa: E402
from pgwire import SqlError  # noqa: E402

CONDITIONS = ["note::regclass = 1259", "amount > 0::float8", "due > now()"]


def main() -> tuple[bool, str]:
    errors = []
    with start_cluster() as cluster:
        cluster.execute("CREATE TABLE account (id int PRIMARY KEY, note text, amount numeric, due date)",
                        "CREATE TABLE published (id int PRIMARY KEY)", "CREATE SOURCE shard_1",
                        "CREATE VIEW public_account AS SELECT * FROM account WHERE id + 0 IN (SELECT id FROM published)",
                        "CREATE ROLE analyst LOGIN", "GRANT SELECT ON public_account TO analyst")
        rows = [{"id": index, "note": "pg_class", "amount": 1, "due": "2027-01-01"} for index in (1, 3)]
        if "--control" not in sys.argv:
            rows.append({"id": 2, "note": "hidden_note", "amount": "1.234e400", "due": "5000000-01-01"})
        changes = [{"op": "insert", "table": "account", "row": row} for row in rows]
        changes += [{"op": "insert", "table": "published", "row": {"id": index}} for index in (1, 3)]
        timestamp = get_micros()
        cluster.send_log("shard_1", encode_transaction(1, timestamp, changes))
        for condition in CONDITIONS:
            try:
                cluster.query_at(timestamp, "SET ROLE analyst", f"SELECT id FROM public_account WHERE {condition}")
            except SqlError as error:
                errors.append(f"{condition}: {shorten_text(error, 70)}")
    return not errors, f"{len(errors)} of {len(CONDITIONS)} conditions fail on a filtered row: {errors}"


run_main("implicit_cast_passes_view_barrier", main)
