#!/usr/bin/env python3
"""An untyped parameter in both bounds of BETWEEN gets its type from the upper one, so a timestamp loses its time.

The control declares the type.
"""

from query_cases import Case, compare_cases  # This import adds lib to sys.path.
from cluster import run_main

SETUP = ["CREATE TABLE scan (id int PRIMARY KEY, scanned_at timestamptz, weight numeric)",
         "INSERT INTO scan VALUES (1, '2027-01-06 08:00+00', 1.2), (2, '2027-01-06 15:00+00', 2.3)"]


def create_case(name: str, condition: str, argument: str, control_type: str) -> Case:
    script = f"PREPARE query AS SELECT id FROM scan WHERE {condition} ORDER BY id; EXECUTE query ({argument})"
    return Case(name, script, script.replace("query AS", f"query ({control_type}) AS"))


CASES = [
    create_case("end_of_day", "scanned_at BETWEEN $1 AND $1::date + 1", "'2027-01-06 12:00+00'", "timestamptz"),
    create_case("interval", "scanned_at BETWEEN $1 AND $1 + interval '1 day'", "'2027-01-06 12:00+00'", "timestamptz"),
    create_case("numeric", "weight BETWEEN $1 AND $1 + 1", "1.4", "numeric"),
]

run_main("upper_bound_decides_parameter_type", lambda: compare_cases(SETUP, CASES))
