#!/usr/bin/env python3
"""A migration that locks a busy table for 2 s makes it fail and reload, if a generated column calls a user's function.

The migration only adds a column, which is an online change. Release 0.3.0 keeps answering. The control's function is built in.
"""

import time

from case_runner import Context, run_cases
from cluster import require
from pgwire import SqlError
from postgres_source import repeat_action

FUNCTION = "CREATE FUNCTION double_amount(int) RETURNS int IMMUTABLE LANGUAGE sql AS 'SELECT $1 * 2'"


def check_added_column(context: Context, is_control: bool) -> None:
    function_name = "abs" if is_control else "double_amount"
    context.mirror_database(FUNCTION, "CREATE TABLE t (id serial PRIMARY KEY, amount int, "
                                      f"total int GENERATED ALWAYS AS ({function_name}(amount)) STORED)")
    errors = []

    def query_table() -> None:
        try:
            context.cluster.execute("SELECT sum(amount) FROM t")
        except SqlError as error:
            errors.append((error, context.get_source_status()))

    with context.source.open_connection() as writer, repeat_action(lambda: writer.execute("INSERT INTO t (amount) VALUES (1)")):
        time.sleep(3)
        with repeat_action(query_table, 0.05):
            for index in range(3):
                context.execute_sql(f"ALTER TABLE t ADD note_{index} text; SELECT pg_sleep(2)")
                time.sleep(2)
    require(not errors, f"error_count={len(errors)} first_error={errors[:1]}")
    context.compare_rows("SELECT count(*), sum(total) FROM t")


run_cases("lock_reloads_generated_table", check_added_column)
