#!/usr/bin/env python3
"""search_path selects the schemas that it selects in PostgreSQL (docs/clients.md).

Trigger: the connection's options, which pgjdbc's currentSchema equals, or set_config name a schema in upper case without quotes.
PostgreSQL folds such a name to lower case. A quoted name can contain a comma. With --control all names are in lower case.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))
from cluster import run_main
from pgwire import Connection
from postgres_source import create_postgres_context
from role_sessions import get_outcome, parse_arguments, run_cases

# The connection's options, and the first statement.
SETTINGS_BY_CASE = {"options": ("-c search_path=Sales,public", "SELECT 1"),
                    "set_config": ("", "SELECT set_config('search_path', 'SALES, public', false)"),
                    "comma": ("", 'SET search_path = "sales,2027", public'),
                    "one_string": ("", "SET search_path = 'archive, sales', public")}
CONTROL_SETTINGS = ("-c search_path=sales,public", "SELECT 1")
SETUP = ['CREATE SCHEMA sales; CREATE SCHEMA "sales,2027"',
         *(f"""CREATE VIEW "{name}".report AS SELECT text '{name}' AS schema_name""" for name in ("public", "sales", "sales,2027"))]


def main() -> tuple[bool, str]:
    arguments = parse_arguments(__doc__, SETTINGS_BY_CASE)
    with create_postgres_context(arguments.postgres_version) as context:
        database = context.create_database(*SETUP)
        context.cluster.execute(*SETUP)

        def check_case(name: str) -> str | None:
            options, statement = CONTROL_SETTINGS if arguments.control else SETTINGS_BY_CASE[name]
            with Connection(database.server.port, options, database=database.name) as postgres, context.cluster.connect(0, options) as mirror:
                postgres.execute(statement)
                mirror.execute(statement)
                expected, actual = postgres.execute("TABLE report").rows, get_outcome(mirror, "TABLE report")
            return None if actual == expected else f"expected {expected}, got {actual}"

        return run_cases(arguments.case, check_case)


run_main("search_path_keeps_letter_case", main)
