#!/usr/bin/env python3
"""EXECUTE rounds its arguments to the modifiers of PREPARE's types, which PostgreSQL ignores, and PREPARE cannot name an enum."""

from query_cases import Case, compare_cases  # This import adds lib to sys.path.
from cluster import run_main

SETUP = ["CREATE TYPE parcel_status AS ENUM ('created', 'shipped')",
         "CREATE TABLE parcel (id int PRIMARY KEY, weight numeric(7,3), scanned_at timestamp, code char(2), status parcel_status)",
         "INSERT INTO parcel VALUES (1, 1.002, '2027-01-06 10:00:00.8', 'DE', 'shipped')"]


def create_case(name: str, type_name: str, condition: str, argument: str) -> Case:
    script = f"PREPARE query {{}} AS SELECT count(*) FROM parcel WHERE {condition}; EXECUTE query ({argument})"
    return Case(name, script.format(f"({type_name})"), script.format(""))


CASES = [
    create_case("numeric_scale", "numeric(10,2)", "weight > $1", "1.004"),
    create_case("timestamp_precision", "timestamp(0)", "scanned_at >= $1", "'2027-01-06 10:00:00.7'"),
    create_case("char_length", "char", "code = $1", "'DE'"),
    create_case("enum_type", "parcel_status", "status = $1", "'shipped'"),
]

run_main("prepare_applies_type_modifiers", lambda: compare_cases(SETUP, CASES))
