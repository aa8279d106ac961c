#!/usr/bin/env python3
"""With array_nulls = off in the source's database, the connector evaluates a generated column with the text NULL for a null element.

The control sets array_nulls = on.
"""

from case_runner import Context, run_cases


def check_null_element(context: Context, is_control: bool) -> None:
    source = context.create_database(
        "CREATE TABLE t (id int PRIMARY KEY, tags text[], first_tag text GENERATED ALWAYS AS (coalesce(tags[1], 'none')) STORED)")
    source.execute_sql(f"ALTER DATABASE {source.name} SET array_nulls = {'on' if is_control else 'off'}")
    context.create_source(source)
    context.compare_rows()
    source.execute_sql("INSERT INTO t VALUES (1, ARRAY[NULL, 'a'])")
    context.compare_rows(timeout=3)


run_cases("generated_column_without_array_nulls", check_null_element)
