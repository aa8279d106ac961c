#!/usr/bin/env python3
"""ntile($1) with an untyped parameter fails with 42883, because the parameter is inferred as text. The control declares its type."""

from query_cases import Case, compare_cases  # This import adds lib to sys.path.
from cluster import run_main

SETUP = ["CREATE TABLE parcel (id int PRIMARY KEY)", "INSERT INTO parcel SELECT generate_series(1, 4)"]
SCRIPT = "PREPARE query AS SELECT id, ntile($1) OVER (ORDER BY id) FROM parcel ORDER BY id; EXECUTE query (2)"
CASES = [Case("ntile", SCRIPT, SCRIPT.replace("$1", "$1::int"))]

run_main("ntile_refuses_untyped_parameter", lambda: compare_cases(SETUP, CASES))
