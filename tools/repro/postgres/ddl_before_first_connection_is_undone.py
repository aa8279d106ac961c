#!/usr/bin/env python3
"""DDL on the mirror directly after CREATE SOURCE is not recorded, because the connector has not yet read the publication.

A dropped table is created and copied again. A renamed table stays empty, and a renamed column stays NULL, at fresh snapshots.
Each statement commits separately. The control waits for the load before the DDL.
"""

import time

from case_runner import Context, run_cases
from cluster import get_micros, require, wait_until


def run_early_ddl(context: Context, is_control: bool, statement: str) -> str:
    """Run statement on a new table, and return the table's name. The cluster remembers the names that earlier cases dropped."""
    table = f"t_{get_micros()}"
    database = context.create_database(f"CREATE TABLE {table} (id int PRIMARY KEY, amount int)",
                                       f"INSERT INTO {table} VALUES (1, 10)")
    with database.open_connection() as writer:
        if not is_control:
            # The new slot waits for the open write transactions, as on any busy server.
            writer.execute("BEGIN; INSERT INTO control VALUES (1)")
        context.create_source(database)
        if is_control:
            context.compare_rows(f"SELECT * FROM {table}")
        context.cluster.execute(statement.format(table))
    wait_until(lambda: context.get_source_status()[0][0] == "active", "the source is active")
    time.sleep(2)
    return table


def check_dropped_table(context: Context, is_control: bool) -> None:
    table = run_early_ddl(context, is_control, "DROP TABLE {}")
    if context.cluster.execute(f"SELECT 1 FROM pg_tables WHERE tablename = '{table}'").rows:
        require(False, f"the dropped table is back: rows={context.query_mirror(f'SELECT * FROM {table}')}")


def check_renamed_table(context: Context, is_control: bool) -> None:
    table = run_early_ddl(context, is_control, "ALTER TABLE {} RENAME TO invoice")
    context.compare_rows("SELECT * FROM invoice", f"SELECT * FROM {table}")


def check_renamed_column(context: Context, is_control: bool) -> None:
    table = run_early_ddl(context, is_control, "ALTER TABLE {} RENAME COLUMN amount TO total")
    context.compare_rows(f"SELECT id, total FROM {table}", f"SELECT id, amount FROM {table}")


run_cases("ddl_before_first_connection_is_undone", check_dropped_table, check_renamed_table, check_renamed_column)
