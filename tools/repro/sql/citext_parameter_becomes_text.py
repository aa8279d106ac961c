#!/usr/bin/env python3
"""An untyped parameter of a citext function or pattern is inferred as text, so the query regards case. The control declares its type."""

from query_cases import Case, compare_cases  # This import adds lib to sys.path.
from cluster import run_main

SETUP = ["CREATE EXTENSION citext",
         "CREATE TABLE customer (id int PRIMARY KEY, email citext, login citext, created_on date)",
         "INSERT INTO customer VALUES (1, 'ann@Example.com', 'Ann', '2027-01-06')"]


def create_case(name: str, expression: str, arguments: str, control_type: str = "citext") -> Case:
    """PREPARE infers types as a Parse message with the OID 0 does, which psycopg and node-postgres send for a string."""
    script = f"PREPARE query AS SELECT {expression} FROM customer; EXECUTE query ({arguments})"
    return Case(name, script, script.replace("$1", f"$1::{control_type}"))


CASES = [
    create_case("pattern_and_equality", "email ILIKE $1 OR login = $1", "'ann'"),
    create_case("strpos", "strpos(email, $1)", "'example'"),
    create_case("replace", "replace(email, $1, '')", "'@example.com'"),
    create_case("split_part", "split_part(email, $1, 1)", "'@example'"),
    create_case("regexp_match", "regexp_match(email, $1)", "'example'"),
    create_case("between_parameters", "$1 BETWEEN created_on AND $2", "'2027-01-07', '2027-01-08'", "date"),
]

run_main("citext_parameter_becomes_text", lambda: compare_cases(SETUP, CASES))
