#!/usr/bin/env python3
"""An untyped parameter becomes text under COLLATE and before ANY of char(n), so a comparison misses rows. The control declares its type."""

from query_cases import Case, compare_cases  # This import adds lib to sys.path.
from cluster import run_main

SETUP = ["CREATE EXTENSION citext", "CREATE TABLE customer (id int PRIMARY KEY, login citext, region char(4))",
         "INSERT INTO customer VALUES (1, 'Ann', 'EU')"]


def create_case(name: str, condition: str, argument: str, control_type: str) -> Case:
    script = f"PREPARE query AS SELECT id FROM customer WHERE {condition}; EXECUTE query ({argument})"
    return Case(name, script, script.replace("query AS", f"query ({control_type}) AS"))


CASES = [create_case("collate", 'login = $1 COLLATE "C"', "'ann'", "citext"), create_case("any", "$1 = ANY(ARRAY[region])", "'EU  '", "bpchar")]

run_main("collated_parameter_becomes_text", lambda: compare_cases(SETUP, CASES))
