#!/usr/bin/env python3
"""A time zone abbreviation has one fixed offset, while PostgreSQL 18 first looks it up in the session's zone. The control names the region."""

from query_cases import Case, compare_cases  # This import adds lib to sys.path.
from cluster import run_main

SETUP = ["CREATE TABLE scan (id int PRIMARY KEY, scanned_at timestamptz)",
         "INSERT INTO scan SELECT n, timestamptz '2026-07-01 00:00+00' + n * interval '1 hour' FROM generate_series(1, 48) n"]
FILTER_SQL = "SELECT count(*) FROM scan WHERE scanned_at >= '2026-07-01 12:00 {}'"
CONVERSION_SQL = "SELECT scanned_at AT TIME ZONE '{}' FROM scan WHERE id = 1"


def create_case(name: str, sql: str, session_zone: str, abbreviation: str, region: str = "") -> Case:
    setting = f"SET TimeZone = '{session_zone}'"
    return Case(name, [setting, sql.format(abbreviation)], [setting, sql.format(region or session_zone)])


CASES = [
    create_case("india_literal", FILTER_SQL, "Asia/Kolkata", "IST"),
    create_case("india_at_time_zone", CONVERSION_SQL, "Asia/Kolkata", "IST"),
    create_case("china_literal", FILTER_SQL, "Asia/Shanghai", "CST"),
    create_case("ireland_literal", FILTER_SQL, "Europe/Dublin", "IST"),
    create_case("brazil_numeric_abbreviation", CONVERSION_SQL, "America/Sao_Paulo", "-03"),
    create_case("historical_offset", "SELECT timestamptz '2012-07-01 12:00 {}'", "UTC", "MSK", "Europe/Moscow"),
]

run_main("zone_abbreviation_ignores_session", lambda: compare_cases(SETUP, CASES))
