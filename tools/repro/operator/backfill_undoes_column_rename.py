#!/usr/bin/env python3
"""An operator renames two mirrored columns, and the source replaces one by a backfill. Both must keep their names.

--control updates the column in place.
"""

from procedures import IS_CONTROL

from cluster import run_main
from postgres_source import create_postgres_context

BACKFILL = ("ALTER TABLE item ADD new_price int", "UPDATE item SET new_price = price + 1", "ALTER TABLE item DROP price",
            "ALTER TABLE item RENAME new_price TO price")


def main() -> tuple[bool, str]:
    with create_postgres_context() as context:
        context.mirror_database("CREATE TABLE item (id int PRIMARY KEY, gross int, price int)", "INSERT INTO item VALUES (1, 30, 20)")
        context.cluster.execute("ALTER TABLE item RENAME price TO net", "ALTER TABLE item RENAME gross TO price")
        for statement in ("UPDATE item SET price = price + 1",) if IS_CONTROL else BACKFILL:
            context.execute_sql(statement)
            context.query_mirror("SELECT id FROM item")
        context.compare_rows("SELECT price FROM item", "SELECT gross FROM item")
        context.compare_rows("SELECT net FROM item", "SELECT price FROM item")
        return True, "both columns have the operator's names"


run_main("backfill_undoes_column_rename", main)
