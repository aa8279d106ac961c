#!/usr/bin/env python3
"""An untyped string that is matched against ANY or ALL of a citext array regards letter case. The control casts the string."""

from query_cases import Case, compare_cases  # This import adds lib to sys.path.
from cluster import run_main

SETUP = ["CREATE EXTENSION citext", "CREATE TABLE rule (id int PRIMARY KEY, patterns citext[])",
         "INSERT INTO rule VALUES (1, '{%@example.com}'), (2, '{example}'), (3, '{other}')"]
QUERY = "SELECT id FROM rule WHERE 'user@EXAMPLE.com'{} {} (patterns) ORDER BY id"
CASES = [Case(name, QUERY.format("", operator), QUERY.format("::citext", operator))
         for name, operator in (("like_any", "LIKE ANY"), ("not_like_all", "NOT LIKE ALL"), ("regex_any", "~ ANY"))]

run_main("quantified_pattern_loses_citext", lambda: compare_cases(SETUP, CASES))
