#!/usr/bin/env python3
"""A failover loses a migration that began before, and committed after, other DDL that the standby has.

The promoted server reuses the lost column's number. After RELOAD, a granted view reads that unrelated column.
In the control, the other DDL commits before the migration begins.
"""

import time

from case_runner import Context, run_cases
from cluster import require
from pgwire import SqlError

OTHER_DDL = "CREATE TABLE other (id int PRIMARY KEY)"


def check_reused_column_number(context: Context, is_control: bool) -> None:
    primary = context.use_private_server()
    source = context.mirror_database("CREATE TABLE t (id int PRIMARY KEY)", "INSERT INTO t VALUES (1)", *[OTHER_DDL] * is_control)
    with source.open_connection() as migration:
        migration.execute("BEGIN; ALTER TABLE t ADD rating int DEFAULT 3")
        if not is_control:
            context.execute_sql(OTHER_DDL)
        standby = context.create_standby()
        standby.server.stop_server("fast")
        migration.execute("COMMIT")
    context.compare_queries("SELECT rating FROM t", "SELECT id FROM other")
    context.cluster.execute("CREATE VIEW v AS SELECT rating FROM t; CREATE ROLE analyst; GRANT SELECT ON v TO analyst")
    try:
        primary.stop_server()
        standby.server.start_server()
        standby.server.run_program("pg_ctl", "promote")
        context.databases, context.source = [standby], standby
        context.execute_sql("ALTER TABLE t ADD salary int DEFAULT 90000")
        context.cluster.execute(f"ALTER SOURCE shard_1 CONNECTION '{standby.format_url()}' RELOAD")
        time.sleep(2)
        context.compare_rows("SELECT salary FROM t")
        try:
            rows = context.cluster.execute("SET ROLE analyst", "SELECT * FROM v").rows
            require(False, f"the view of the lost column rating must fail, but returned the salaries {rows=}")
        except SqlError as error:
            context.notes.append(str(error))
    finally:
        context.cluster.execute("DROP VIEW v; DROP ROLE analyst")


run_cases("failover_loses_overlapping_migration", check_reused_column_number)
