#!/usr/bin/env python3
"""An untyped parameter that is used twice gets the type of its second use, if the first is in BETWEEN or a similar construct.

A timestamp then loses its time of day. The control declares the type.
"""

from query_cases import Case, compare_cases  # This import adds lib to sys.path.
from cluster import run_main

SETUP = ["CREATE TABLE scan (id int PRIMARY KEY, scanned_at timestamptz, scanned_on date, weight numeric(7,3))",
         "INSERT INTO scan SELECT n, timestamptz '2027-01-06' + n * interval '1 hour', '2027-01-06', n FROM generate_series(0, 23) n"]


def create_case(name: str, query: str, type_name: str, argument: str) -> Case:
    """PREPARE infers types as a Parse message with the OID 0 does, which psycopg and node-postgres send for a string."""
    script = f"PREPARE query {{}} AS {query}; EXECUTE query ('{argument}')"
    return Case(name, script.format(""), script.format(f"({type_name})"))


CASES = [
    *(create_case(name, f"SELECT count(*) FROM scan WHERE {condition} AND scanned_on >= $1::date", "timestamptz", "2027-01-06 12:00")
      for name, condition in (("between", "scanned_at BETWEEN $1 AND '2027-01-07'"), ("row_comparison", "(scanned_at, id) > ($1, 12)"))),
    *(create_case(name, f"SELECT {expression}, id / $1 FROM scan WHERE id = 10", "numeric", "4")
      for name, expression in (("simple_case", "CASE weight WHEN $1 THEN 1 END"), ("in_subquery", "$1 IN (SELECT weight FROM scan)"),
                               ("window_argument", "lag(weight, 1, $1) OVER ()"))),
    *(create_case(name, f"SELECT 10 / $1 FROM {relation} input", "numeric", "4")
      for name, relation in (("union", "(SELECT $1 UNION ALL SELECT 1.5)"), ("values", "(VALUES ($1), (1.5))"),
                             ("table_function", "generate_series($1, 4.5)"))),
    create_case("aggregate_filter", "SELECT sum(id / $1) FILTER (WHERE weight > $1) FROM scan", "int", "4"),
]

run_main("later_use_decides_parameter_type", lambda: compare_cases(SETUP, CASES))
