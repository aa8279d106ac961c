#!/usr/bin/env python3
"""The untyped parameter of date($1) is inferred as date and not timestamptz, so its offset is ignored. The control declares its type."""

from query_cases import Case, compare_cases  # This import adds lib to sys.path.
from cluster import run_main

SETUP = ["CREATE TABLE scan (id int PRIMARY KEY, day date)", "INSERT INTO scan VALUES (1, '2027-01-06'), (2, '2027-01-07')"]
SCRIPT = "PREPARE query AS SELECT id FROM scan WHERE day = date($1); EXECUTE query ('2027-01-06T23:30:00-05:00')"
CASES = [Case("date", SCRIPT, SCRIPT.replace("$1", "$1::timestamptz"))]

run_main("date_function_ignores_parameter_offset", lambda: compare_cases(SETUP, CASES))
