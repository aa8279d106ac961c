#!/usr/bin/env python3
"""An untyped parameter becomes text under two COLLATE clauses, or under one in a citext function or before BETWEEN. The control declares its type."""

from query_cases import Case, compare_cases  # This import adds lib to sys.path.
from cluster import run_main

SETUP = ["CREATE EXTENSION citext", "CREATE TABLE customer (id int PRIMARY KEY, login citext, region char(4))",
         "INSERT INTO customer VALUES (1, 'Ann', 'EU')"]


def create_case(name: str, condition: str, argument: str, control_type: str) -> Case:
    script = f"PREPARE query AS SELECT id FROM customer WHERE {condition}; EXECUTE query ({argument})"
    return Case(name, script, script.replace("query AS", f"query ({control_type}) AS"))


CASES = [create_case("citext", 'login = $1 COLLATE "POSIX" COLLATE "C"', "'ann'", "citext"),
         create_case("char", 'region = ($1 COLLATE "C") COLLATE "C"', "'EU  '", "bpchar"),
         create_case("function", 'strpos(login, $1 COLLATE "C") = 1 AND login = $1', "'ann'", "citext"),
         create_case("between", """$1 COLLATE "C" BETWEEN login AND 'B'""", "'ann'", "citext")]

run_main("repeated_collate_makes_parameter_text", lambda: compare_cases(SETUP, CASES))
