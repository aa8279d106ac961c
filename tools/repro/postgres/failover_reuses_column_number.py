#!/usr/bin/env python3
"""After a failover has lost DDL, the promoted server reuses a column number, and the mirror sees a rename.

A granted view then reads an unrelated column, although the operator ran the documented RELOAD.
The control runs the promoted server's DDL after the reload.
"""

import time

from case_runner import Context, run_cases
from cluster import require
from pgwire import SqlError


def check_failover(context: Context, is_control: bool, lost_ddl: str, view_query: str, later_ddl: str, later_query: str) -> None:
    primary = context.use_private_server()
    context.mirror_database("CREATE TABLE t (id int PRIMARY KEY)", "INSERT INTO t VALUES (1)")
    standby = context.create_standby()
    standby.server.stop_server("fast")
    context.execute_sql(lost_ddl)
    context.compare_rows(view_query)
    context.cluster.execute(f"CREATE VIEW v AS {view_query}; CREATE ROLE analyst; GRANT SELECT ON v TO analyst")
    try:
        primary.stop_server()
        standby.server.start_server()
        standby.server.run_program("pg_ctl", "promote")
        context.databases, context.source = [standby], standby
        if not is_control:
            context.execute_sql(later_ddl)
        context.cluster.execute(f"ALTER SOURCE shard_1 CONNECTION '{standby.format_url()}' RELOAD")
        time.sleep(2)
        context.compare_rows("SELECT id FROM t")
        if is_control:
            context.execute_sql(later_ddl)
        context.compare_rows(later_query)
        try:
            rows = context.cluster.execute("SET ROLE analyst", "SELECT * FROM v").rows
            require(False, f"the view '{view_query}' must fail, but returned rows={rows} of '{later_query}'")
        except SqlError as error:
            context.notes.append(str(error))
    finally:
        context.cluster.execute("DROP VIEW v; DROP ROLE analyst")


def check_column(context: Context, is_control: bool) -> None:
    check_failover(context, is_control, "ALTER TABLE t ADD rating int DEFAULT 3", "SELECT rating FROM t",
                   "ALTER TABLE t ADD salary int DEFAULT 90000", "SELECT salary FROM t")


run_cases("failover_reuses_column_number", check_column)
