#!/usr/bin/env python3
"""In Europe/London, PostgreSQL reads the zone argument 'BST' of date_trunc and date_add as the region, and the mirror as +01.

BST has been both daylight and standard time there, with one offset. The control names the region.
"""

from query_cases import Case, compare_cases  # This import adds lib to sys.path.
from cluster import run_main

SETUP = ["CREATE TABLE scan (id int PRIMARY KEY, scanned_at timestamptz)", "INSERT INTO scan VALUES (1, '2027-01-06 23:30+00')"]


def create_case(name: str, expression: str) -> Case:
    script = f"SET TimeZone = 'Europe/London'; SELECT {expression} FROM scan"
    return Case(name, script, script.replace("BST", "Europe/London"))


CASES = [create_case("date_trunc", "date_trunc('day', scanned_at, 'BST')"), create_case("date_add", "date_add(scanned_at, '6 months', 'BST')")]

run_main("truncation_ignores_abbreviation_region", lambda: compare_cases(SETUP, CASES))
