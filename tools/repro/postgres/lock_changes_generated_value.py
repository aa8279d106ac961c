#!/usr/bin/env python3
"""Rows that commit just before a migration locks their table keep a wrong generated value in the mirror.

The column's function gives another result under the connector's search path. The control runs the same migration on another table.
"""

import time

from case_runner import Context, run_cases
from postgres_source import repeat_action


def migrate_under_load(context: Context, is_control: bool, input_type: str, value: str, *setup: str) -> None:
    source = context.mirror_database(
        *setup, "CREATE TABLE other (id int PRIMARY KEY)",
        f"CREATE TABLE t (id serial PRIMARY KEY, input {input_type}, output boolean GENERATED ALWAYS AS (is_valid(input)) STORED)")
    with source.open_connection() as writer, repeat_action(lambda: writer.execute(f"INSERT INTO t (input) VALUES ('{value}')"), 0.0002):
        for index in range(4):
            time.sleep(1.5)
            context.execute_sql(f"ALTER TABLE {'other' if is_control else 't'} ADD note_{index} text; SELECT pg_sleep(0.5)")
    context.compare_rows("SELECT id, input, output FROM t", ddl_timeout=10)


def check_citext_operator(context: Context, is_control: bool) -> None:
    """LIKE resolves to the case-sensitive operator of text."""
    migrate_under_load(context, is_control, "citext", "ann@Example.com", "CREATE EXTENSION citext",
                       "CREATE FUNCTION is_valid(email citext) RETURNS boolean LANGUAGE sql IMMUTABLE AS $$ SELECT email LIKE '%@example.com' $$")


def check_exception_handler(context: Context, is_control: bool) -> None:
    """The handler also catches the error for the undefined type name."""
    migrate_under_load(context, is_control, "text", "paid", "CREATE TYPE status AS ENUM ('paid')",
                       "CREATE FUNCTION is_valid(label text) RETURNS boolean LANGUAGE plpgsql IMMUTABLE AS "
                       "$$ BEGIN RETURN label::status IS NOT NULL; EXCEPTION WHEN others THEN RETURN false; END $$")


run_cases("lock_changes_generated_value", check_citext_operator, check_exception_handler)
