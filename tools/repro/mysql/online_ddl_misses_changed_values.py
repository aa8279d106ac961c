#!/usr/bin/env python3
"""Through migrations, a table equals its MySQL source, or queries on it fail.

In each case the DDL interpreter treats a statement as online, although the server gives the existing rows other values than the
interpreter derives. The mirror then returns the wrong values without an error.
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


def check_null_auto_increment(context: MysqlContext, is_control: bool) -> None:
    """AUTO_INCREMENT implies NOT NULL, and even in strict mode a table copy replaces NULL with the next number."""
    run_migration(context, "CREATE TABLE t (id int PRIMARY KEY, serial_number int AUTO_INCREMENT NULL, KEY (serial_number)); "
                  "INSERT INTO t VALUES (1, 1), (2, 2); UPDATE t SET serial_number = NULL WHERE id = 2",
                  "ALTER TABLE t MODIFY serial_number bigint AUTO_INCREMENT" + (" NULL" if is_control else ""))


def check_generated_backslash(context: MysqlContext, is_control: bool) -> None:
    """A table copy under NO_BACKSLASH_ESCAPES computes other values from an escape in a generation expression."""
    run_migration(context, r"CREATE TABLE t (id int PRIMARY KEY, line varchar(30) AS (concat(id, '\n')) STORED); "
                  "INSERT INTO t (id) VALUES (1)",
                  "DO 0" if is_control else "SET sql_mode = concat(@@sql_mode, ',NO_BACKSLASH_ESCAPES')",
                  "ALTER TABLE t ADD CHECK (id > 0)")


def check_prepared_default(context: MysqlContext, is_control: bool) -> None:
    """The server parses a prepared statement under the sql_mode of PREPARE, and logs the sql_mode of EXECUTE."""
    run_migration(context, "CREATE TABLE t (id int PRIMARY KEY); INSERT INTO t VALUES (1)",
                  r"PREPARE migration FROM 'ALTER TABLE t ADD path varchar(9) DEFAULT ''a\\\\b'''",
                  "DO 0" if is_control else "SET sql_mode = concat(@@sql_mode, ',NO_BACKSLASH_ESCAPES')",
                  "EXECUTE migration")


if __name__ == "__main__":
    run_mysql_cases("online_ddl_misses_changed_values", check_null_auto_increment, check_generated_backslash, check_prepared_default)
