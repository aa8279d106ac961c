#!/usr/bin/env python3
"""A view and its grants must outlast migrations of two shards. The control has one shard."""

import time

from case_runner import Case, Context, run_cases
from cluster import get_micros
from view_migration_cases import SETUP, STATEMENT_INTERVAL_SECONDS


def create_case(name: str, *statements: str, source_sql: str = "SELECT id, price FROM t", second_shard_command: str = "",
                keeps_column_grant: bool = True, is_interleaved: bool = False, replaces_table: bool = False) -> Case:
    """second_shard_command runs on the mirror instead of the second shard's migration."""
    def check_migration(context: Context, is_control: bool) -> None:
        for _ in range(1 if is_control else 2):
            context.mirror_database(*SETUP)
        role = f"analyst_{get_micros()}"
        context.cluster.execute("CREATE VIEW v AS SELECT id, price FROM t", f"CREATE ROLE {role}",
                                f"GRANT SELECT (id, price) ON t TO {role}", f"GRANT SELECT ON v TO {role}")
        try:
            databases = context.databases[:1] if second_shard_command else context.databases
            steps = [(database, statement) for database in databases for statement in statements]
            if is_interleaved:
                steps.sort(key=lambda step: statements.index(step[1]))
            for database, statement in steps:
                database.execute_sql(statement)
                time.sleep(STATEMENT_INTERVAL_SECONDS)
            if second_shard_command and not is_control:
                context.cluster.execute(second_shard_command)
                context.databases.pop()
            if replaces_table:
                context.compare_rows(source_sql)
                context.cluster.execute(*(f"ALTER SOURCE {database.name} CONFIRM TABLE t" for database in databases))
            context.compare_rows("SELECT * FROM v", source_sql)
            context.cluster.execute(f"SET ROLE {role}", "SELECT * FROM v", source_sql if keeps_column_grant else "SELECT 1")
        finally:
            context.cluster.execute("DROP VIEW v")

    check_migration.__name__ = name
    return check_migration


BACKFILL = ("ALTER TABLE t ADD tmp bigint", "UPDATE t SET tmp = price + 1")
run_cases(
    "view_and_grant_migrations",
    create_case("rename_column", "ALTER TABLE t RENAME price TO amount", source_sql="SELECT id, amount FROM t"),
    create_case("rename_table", "ALTER TABLE t RENAME TO u", source_sql="SELECT id, price FROM u"),
    create_case("reverted_exchange", *["ALTER TABLE t RENAME price TO x; ALTER TABLE t RENAME cost TO price; "
                                       "ALTER TABLE t RENAME x TO cost"] * 2),
    create_case("rename_and_add", "ALTER TABLE t RENAME price TO old_price", "ALTER TABLE t ADD price int DEFAULT 5",
                source_sql="SELECT id, old_price FROM t"),
    create_case("interleaved_backfill", *BACKFILL, "ALTER TABLE t RENAME price TO old_price; ALTER TABLE t RENAME tmp TO price",
                "ALTER TABLE t DROP old_price", keeps_column_grant=False, is_interleaved=True),
    create_case("dropped_shard", *BACKFILL, "ALTER TABLE t DROP price", "ALTER TABLE t RENAME tmp TO price",
                second_shard_command="DROP SOURCE shard_2", keeps_column_grant=False),
    create_case("key_backfill", "ALTER TABLE t ADD tmp bigint", "UPDATE t SET tmp = id",
                "ALTER TABLE t DROP id; ALTER TABLE t RENAME tmp TO id; ALTER TABLE t ADD PRIMARY KEY (id)", keeps_column_grant=False),
    create_case("other_column_retyped", "ALTER TABLE t ALTER cost TYPE text"),
    create_case("table_recreated", "DROP TABLE t", "CREATE TABLE t (cost int, id int PRIMARY KEY, price int)",
                "INSERT INTO t VALUES (1, 2, 3)", replaces_table=True),
    create_case("reverted_table_rename", "ALTER TABLE t RENAME TO u", "ALTER TABLE u RENAME TO t"),
    create_case("table_rotated", "ALTER TABLE t RENAME TO u; CREATE TABLE t (LIKE u INCLUDING ALL)", "INSERT INTO t VALUES (1, 2, 3)", replaces_table=True),
)
