#!/usr/bin/env python3
"""If two schemas have an enum of one name, to_regtype ignores the search path, and a parameter with its OID fails with 42883.

The messages are those of psycopg's EnumInfo.fetch and register_enum. Release 0.3.0 has the wrong OID too, but answers the query.
The control gives the second enum another name.
"""

import struct
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "postgres"))

from case_runner import Context, run_cases
from cluster import require
from pgwire import Result, encode_execute, encode_message


def mirror_enums(context: Context, is_control: bool) -> dict[str, str]:
    """Create a table t with an enum in each of two schemas, and return the enums' names by schema."""
    type_names = {"billing": "invoice_status" if is_control else "status", "shipping": "status"}
    context.mirror_database(*(f"CREATE SCHEMA {schema}; CREATE TYPE {schema}.{name} AS ENUM ('open', 'in_{schema}');"
                              f"CREATE TABLE {schema}.t (id int PRIMARY KEY, status {schema}.{name});"
                              f"INSERT INTO {schema}.t VALUES (1, 'open')" for schema, name in type_names.items()))
    context.query_mirror("SELECT * FROM billing.t, shipping.t")
    return type_names


def check_labels(context: Context, is_control: bool) -> None:
    for schema, name in mirror_enums(context, is_control).items():
        statements = f"SET search_path = {schema}", f"SELECT enumlabel FROM pg_enum WHERE enumtypid = '{name}'::regtype ORDER BY 1"
        expected, actual = context.execute_sql(*statements), context.cluster.execute(*statements).rows
        require(actual == expected, f"search_path={schema}: expected={expected} actual={actual}")


def check_parameter(context: Context, is_control: bool) -> None:
    for schema, name in mirror_enums(context, is_control).items():
        for connection in context.source.open_connection(), context.cluster.connect():
            with connection:
                oid = int(connection.execute(f"SET search_path = {schema}; SELECT to_regtype('{name}')::oid").rows[0][0])
                request = (encode_message(b"P", b"\0SELECT id FROM t WHERE status = $1\0" + struct.pack("!hI", 1, oid))
                           + encode_message(b"B", b"\0\0" + struct.pack("!hhi", 0, 1, 4) + b"open\0\0") + encode_execute(0))
                rows = connection.exchange(request, Result()).rows
                require(rows == [("1",)], f"expected id=1: rows={rows}")


run_cases("enum_name_resolves_to_other_schema", check_labels, check_parameter)
