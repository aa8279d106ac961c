#!/usr/bin/env python3
"""A stored generated column differs from the source if built-in functions print its input by the writer's settings.

The controls keep the default settings.
"""

from case_runner import Context, run_cases


def compare_expression(context: Context, is_control: bool, expression: str) -> None:
    context.mirror_database("CREATE TABLE t (id int PRIMARY KEY, created_at timestamptz, ratio float8, "
                            f"label text GENERATED ALWAYS AS ({expression}) STORED)")
    context.execute_sql("SET TimeZone = 'UTC'" if is_control else "SET TimeZone = 'Asia/Tokyo'; SET extra_float_digits = -3",
                        "INSERT INTO t VALUES (1, '2027-01-01 20:00+00', 0.1234567890123456)")
    context.compare_rows("SELECT label FROM t")


def check_xml_constructor(context: Context, is_control: bool) -> None:
    compare_expression(context, is_control, "xmlforest(created_at)::text")


def check_output_function(context: Context, is_control: bool) -> None:
    compare_expression(context, is_control, "textin(float8out(ratio))")


run_cases("generated_xml_uses_connector_settings", check_xml_constructor, check_output_function)
