#!/usr/bin/env python3
"""The result of string_agg lacks the collation of its delimiter. The control gives that collation to the value."""

from query_cases import Case, compare_cases  # This import adds lib to sys.path.
from cluster import run_main

SETUP = ["CREATE TABLE city (id int PRIMARY KEY, name text)", "INSERT INTO city VALUES (1, 'izmir'), (2, 'sinop')"]
QUERY = "SELECT upper(string_agg(name {}, ',' {} ORDER BY id)) FROM city"
COLLATION = 'COLLATE "tr-x-icu"'
CASES = [Case("delimiter", QUERY.format("", COLLATION), QUERY.format(COLLATION, ""))]

run_main("string_agg_loses_delimiter_collation", lambda: compare_cases(SETUP, CASES))
