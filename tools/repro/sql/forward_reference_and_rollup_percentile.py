#!/usr/bin/env python3
"""A forward reference in WITH RECURSIVE reads the table of that name, and a percentile under ROLLUP uses a row's fraction."""

from query_cases import Case, compare_cases
from cluster import run_main

SETUP = ("CREATE TABLE parcel (id int PRIMARY KEY, depot_id int, weight int)",
         "INSERT INTO parcel SELECT id, id % 2 + 1, id * 10 FROM generate_series(1, 10) id")
TOTAL = "total AS (SELECT count(*) FROM parcel)"
FILTERED = "parcel AS (SELECT * FROM public.parcel WHERE depot_id = 1)"
PERCENTILE = "SELECT depot_id, percentile_disc(depot_id / 2.0) WITHIN GROUP (ORDER BY weight) FROM parcel GROUP BY {} ORDER BY 1"
CASES = [
    Case("forward_reference", f"WITH RECURSIVE {TOTAL}, {FILTERED} TABLE total", f"WITH RECURSIVE {FILTERED}, {TOTAL} TABLE total"),
    Case("grouped_fraction", PERCENTILE.format("ROLLUP (depot_id)"), PERCENTILE.format("depot_id")),
]

run_main("forward_reference_and_rollup_percentile", lambda: compare_cases(SETUP, CASES))
