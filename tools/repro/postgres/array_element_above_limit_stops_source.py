#!/usr/bin/env python3
"""An array element beyond a documented limit stops the whole source, also after the row is deleted.

The control has the same value in a column that is not an array, where only its table fails until the row is deleted.
"""

import time

from case_runner import Context, run_cases


def insert_and_delete_value(context: Context, is_control: bool, type_name: str, value: str) -> None:
    context.mirror_database(f"CREATE TABLE document (id int PRIMARY KEY, value {type_name}{'' if is_control else '[]'})",
                            "CREATE TABLE t (id int PRIMARY KEY)")
    element = f"({value})::{type_name}"
    context.execute_sql(f"INSERT INTO document VALUES (1, {element if is_control else f'ARRAY[{element}]'})")
    time.sleep(1)
    context.execute_sql("DELETE FROM document", "INSERT INTO t VALUES (1)")
    context.compare_queries("SELECT * FROM t")
    context.compare_rows("SELECT * FROM document")


def check_nested_json(context: Context, is_control: bool) -> None:
    insert_and_delete_value(context, is_control, "jsonb", "repeat('[', 600) || repeat(']', 600)")


def check_late_timestamp(context: Context, is_control: bool) -> None:
    insert_and_delete_value(context, is_control, "timestamp", "'294276-12-31'")


run_cases("array_element_above_limit_stops_source", check_nested_json, check_late_timestamp)
