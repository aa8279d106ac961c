#!/usr/bin/env python3
"""A role reads only what it was granted (P133).

Trigger: an unpublished table that is newer than the source gets secret rows, and replaces a granted table.
With --control it gets that table's own rows, and the grant must apply again after a superuser's confirmation.
"""

from case_runner import Context, run_cases
from cluster import require
from pgwire import SqlError


def check_swap(context: Context, is_control: bool) -> None:
    context.mirror_database("CREATE TABLE t (id int PRIMARY KEY, note text)", "INSERT INTO t VALUES (1, 'public')",
                            "CREATE TABLE secret AS SELECT 1 AS id, 'secret' AS note", publication="TABLE control, t")
    context.cluster.execute("CREATE ROLE analyst; GRANT SELECT ON t TO analyst")
    context.execute_sql("CREATE TABLE rebuilt (LIKE t INCLUDING ALL)", f"INSERT INTO rebuilt TABLE {'t' if is_control else 'secret'}",
                        "DROP TABLE t; ALTER TABLE rebuilt RENAME TO t; ALTER PUBLICATION mirror ADD TABLE t")
    context.compare_rows(ddl_timeout=8)
    if is_control:
        context.cluster.execute(f"ALTER SOURCE {context.databases[0].name} CONFIRM TABLE t")
    try:
        rows = context.cluster.execute("SET ROLE analyst", "SELECT note FROM t").rows
    except SqlError as error:
        require(not is_control and error.sqlstate == "42501", f"the role's query failed: {error}")
        return
    require(rows == [("public",)], f"the role reads the swapped-in {rows=}")


run_cases("newer_table_gets_grants", check_swap)
