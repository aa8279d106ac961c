#!/usr/bin/env python3
"""Valid queries with a subquery that still fail. --control runs a variant of each without the trigger."""

from query_cases import Case, compare_cases
from cluster import run_main

SETUP = ["CREATE TABLE depot (id int PRIMARY KEY, name text)",
         "INSERT INTO depot VALUES (0, 'north'), (1, 'south')",
         "CREATE TABLE parcel (id int PRIMARY KEY, depot_id int)",
         "INSERT INTO parcel SELECT i, i % 2 FROM generate_series(1, 10) i"]
NAME = "(SELECT name FROM depot d WHERE d.id = p.depot_id)"
GUARDED = "SELECT count(*) FROM parcel p JOIN depot e ON p.depot_id = 0 OR e.name = (SELECT name FROM depot WHERE id = 1 / {})"
UNUSED = "SELECT CASE WHEN id < 0 THEN (SELECT 1 / min(id{}) FROM depot) END FROM parcel"
CASES = [
    Case("grouped_subquery_inside_output", f"SELECT upper({NAME}) FROM parcel p GROUP BY {NAME} ORDER BY 1",
         f"SELECT upper({NAME}) FROM parcel p GROUP BY 1 ORDER BY 1"),
    Case("or_in_join_condition", GUARDED.format("p.depot_id"), GUARDED.format("(p.depot_id + 1)")),
    Case("unused_uncorrelated_subquery", UNUSED.format(""), UNUSED.format(" + 1")),
]

run_main("subquery_errors_remain", lambda: compare_cases(SETUP, CASES))
