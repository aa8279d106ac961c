#!/usr/bin/env python3
"""Through migrations, a table equals its MySQL source, or queries on it fail.

In each case a statement looks online, although the server gives the existing rows other values than its text shows. The table must
be reloaded.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))

from mysql_source import MysqlContext, run_mysql_cases


def run_migration(context: MysqlContext, setup_sql: str, *statements: str) -> None:
    database = context.create_database(context.create_server(), setup_sql)
    context.create_source(database)
    context.compare_table("t", database, timeout=60)
    database.execute_sql(*statements)
    context.compare_table("t", database, timeout=60)


def list_alteration_statements(clauses: str, is_control: bool) -> list[str]:
    """The server parses generation expressions when it opens a table, so FLUSH TABLES confines NO_BACKSLASH_ESCAPES to the ALTER TABLE."""
    return ["DO 0" if is_control else "SET sql_mode = concat(@@sql_mode, ',NO_BACKSLASH_ESCAPES')",
            "FLUSH TABLES", f"ALTER TABLE t {clauses}", "FLUSH TABLES"]


def check_null_auto_increment(context: MysqlContext, is_control: bool) -> None:
    """AUTO_INCREMENT implies NOT NULL, and even in strict mode a table copy replaces NULL with the next number."""
    run_migration(context, "CREATE TABLE t (id int PRIMARY KEY, serial_number int AUTO_INCREMENT NULL, KEY (serial_number)); "
                  "INSERT INTO t VALUES (1, 1), (2, 2); UPDATE t SET serial_number = NULL WHERE id = 2",
                  "ALTER TABLE t MODIFY serial_number bigint AUTO_INCREMENT" + (" NULL" if is_control else ""))


def check_generated_backslash(context: MysqlContext, is_control: bool) -> None:
    """A table copy under NO_BACKSLASH_ESCAPES computes other values from an escape in a generation expression."""
    run_migration(context, r"CREATE TABLE t (id int PRIMARY KEY, line varchar(30) AS (concat(id, '\n')) STORED); "
                  "INSERT INTO t (id) VALUES (1)",
                  *list_alteration_statements("ADD CHECK (id > 0)", is_control))


def check_virtual_backslash(context: MysqlContext, is_control: bool) -> None:
    """Under NO_BACKSLASH_ESCAPES even an instant change rewrites the expression, and with it the values of a virtual column."""
    run_migration(context, r"CREATE TABLE t (id int PRIMARY KEY, line varchar(30) AS (concat(id, '\n')) VIRTUAL); "
                  "INSERT INTO t (id) VALUES (1)",
                  *list_alteration_statements("ADD amount int, ALGORITHM = INSTANT", is_control))


def check_copy_after_backslash(context: MysqlContext, is_control: bool) -> None:
    """A stored column keeps its values when its expression is rewritten, until a copy under any sql_mode."""
    database = context.create_database(
        context.create_server(), r"CREATE TABLE t (id int PRIMARY KEY, line varchar(30) AS (concat(id, '\n')) STORED)",
        "INSERT INTO t (id) VALUES (1)", *list_alteration_statements("ADD amount int, ALGORITHM = INSTANT", is_control))
    context.create_source(database)
    context.compare_table("t", database, timeout=60)
    database.execute_sql("ALTER TABLE t ADD CHECK (id > 0)")
    context.compare_table("t", database, timeout=60)


def check_prepared_default(context: MysqlContext, is_control: bool) -> None:
    """The server parses a prepared statement under the sql_mode of PREPARE, and logs the sql_mode of EXECUTE."""
    run_migration(context, "CREATE TABLE t (id int PRIMARY KEY); INSERT INTO t VALUES (1)",
                  r"PREPARE migration FROM 'ALTER TABLE t ADD path varchar(9) DEFAULT ''a\\\\b'''",
                  "DO 0" if is_control else "SET sql_mode = concat(@@sql_mode, ',NO_BACKSLASH_ESCAPES')",
                  "EXECUTE migration")


def check_cached_expression(context: MysqlContext, is_control: bool) -> None:
    """An ALTER TABLE under the default sql_mode reuses the table that an earlier statement has opened under NO_BACKSLASH_ESCAPES."""
    run_migration(context, r"CREATE TABLE t (id int PRIMARY KEY, line varchar(30) AS (concat(id, '\n')) VIRTUAL); "
                  "INSERT INTO t (id) VALUES (1)",
                  "DO 0" if is_control else "SET sql_mode = concat(@@sql_mode, ',NO_BACKSLASH_ESCAPES')", "FLUSH TABLES", "SELECT id FROM t",
                  "SET sql_mode = DEFAULT", "ALTER TABLE t ADD amount int, ALGORITHM = INSTANT", "FLUSH TABLES")


def check_prepared_clause(context: MysqlContext, is_control: bool) -> None:
    """Under the logged sql_mode, the clause that rounds the values is a part of a comment's string."""
    sql = r"ALTER TABLE t ADD note int COMMENT 'a\', MODIFY amount decimal(5, 0) /* ' /* */"
    run_migration(context, "CREATE TABLE t (id int PRIMARY KEY, amount decimal(5, 2)); INSERT INTO t VALUES (1, 1.25)",
                  "SET sql_mode = concat(@@sql_mode, ',NO_BACKSLASH_ESCAPES')",
                  "PREPARE migration FROM '{}'".format(sql.replace("'", "''")),
                  "DO 0" if is_control else "SET sql_mode = DEFAULT", "EXECUTE migration")


if __name__ == "__main__":
    run_mysql_cases("online_ddl_misses_changed_values", check_null_auto_increment, check_generated_backslash, check_virtual_backslash,
                    check_copy_after_backslash, check_prepared_default, check_cached_expression, check_prepared_clause)
