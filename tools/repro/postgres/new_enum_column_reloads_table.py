#!/usr/bin/env python3
"""A migration that creates an enum type, adds a column of it and updates a row reloads the table. Release 0.3.0 stays online.

--control commits CREATE TYPE separately.
"""

from case_runner import Context, run_cases


def check_single_transaction(context: Context, is_control: bool) -> None:
    database = context.create_database("CREATE TABLE t (id int PRIMARY KEY, amount int)")
    context.create_source(database, options="WITH (load_rows_per_second = 1000)")
    context.compare_rows()
    context.execute_sql("INSERT INTO t SELECT generate_series(1, 100000)")
    context.compare_rows("SELECT count(*) FROM t")
    context.execute_sql(f"CREATE TYPE state AS ENUM ('open', 'closed'); {'COMMIT;' if is_control else ''} "
                        "ALTER TABLE t ADD state state DEFAULT 'open'; UPDATE t SET state = 'closed' WHERE id = 1")
    context.compare_rows("SELECT state, count(*) FROM t GROUP BY 1")


run_cases("new_enum_column_reloads_table", check_single_transaction)
