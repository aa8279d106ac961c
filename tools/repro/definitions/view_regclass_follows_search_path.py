#!/usr/bin/env python3
"""A regclass constant in a view is resolved in each reader's search_path. --control keeps the creator's path."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))

from cluster import run_main, start_cluster  # noqa: E402


def main() -> tuple[bool, str]:
    with start_cluster() as cluster:
        cluster.execute("CREATE TABLE parcel (id int PRIMARY KEY)", "CREATE SCHEMA archive",
                        "CREATE TABLE archive.parcel (archive_id int PRIMARY KEY)",
                        "CREATE VIEW parcel_columns AS SELECT attname FROM pg_attribute "
                        "WHERE attrelid = 'parcel'::regclass AND attnum > 0")
        search_path = "public" if "--control" in sys.argv else "archive, public"
        rows = cluster.execute(f"SET search_path = {search_path}", "SELECT * FROM parcel_columns").rows
    return rows == [("id",)], f"with search_path={search_path} the view returns {rows}; expected [('id',)]"


run_main("view_regclass_follows_search_path", main)
