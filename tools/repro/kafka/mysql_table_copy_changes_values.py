#!/usr/bin/env python3
"""P3, P283: a copy of a MySQL table moves the TIMESTAMP values of a repeated hour and recomputes generated columns, unnoticed.

The server's time zone is Europe/Berlin. Each table must equal MySQL's, or its queries must fail. `--control` runs no DDL.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))
from debezium_source import TableCase, run_table_cases

INSERT = ("INSERT INTO {t} (id) VALUES (3)",)


def create_timestamp_case(clause: str) -> TableCase:
    return TableCase(["CREATE TABLE {t} (id int PRIMARY KEY, amount int, paid_at timestamp NULL)",
                      "INSERT INTO {t} VALUES (1, 1, '2024-10-27 00:30:00'), (2, 2, '2024-10-27 01:30:00')"],
                     ["SET time_zone = DEFAULT", "ALTER TABLE {t} " + clause], INSERT,
                     sql="SELECT id, extract(epoch FROM paid_at)::bigint FROM {t}", database_sql="SELECT id, unix_timestamp(paid_at) FROM {t}")


def create_backslash_case(storage: str, statement: str) -> TableCase:
    """The server parses generation expressions when it opens a table, so FLUSH TABLES confines NO_BACKSLASH_ESCAPES to the statement."""
    return TableCase([r"CREATE TABLE {t} (id int PRIMARY KEY, line varchar(30) AS (concat(id, '\n')) " + storage + ")", "INSERT INTO {t} (id) VALUES (1)"],
                     ["SET sql_mode = concat(@@sql_mode, ',NO_BACKSLASH_ESCAPES')", "FLUSH TABLES {t}", statement, "FLUSH TABLES {t}", "SET sql_mode = DEFAULT"],
                     INSERT, sql="SELECT id, line FROM {t}")


run_table_cases("mysql_table_copy_changes_values", True, {
    "widened_column": create_timestamp_case("MODIFY amount bigint"),
    "added_check": create_timestamp_case("ADD CHECK (amount > 0)"),
    "generated_length": TableCase(["CREATE TABLE {t} (id int PRIMARY KEY, name varchar(10) CHARACTER SET latin1, byte_count int AS (length(name)) STORED)",
                                   "INSERT INTO {t} (id, name) VALUES (1, 'é')"],
                                  ["ALTER TABLE {t} MODIFY name varchar(10) CHARACTER SET utf8mb4"], INSERT),
    "generated_date": TableCase(["CREATE TABLE {t} (id int PRIMARY KEY, paid_at timestamp NULL, paid_date date AS (date(paid_at)) STORED)",
                                 "INSERT INTO {t} (id, paid_at) VALUES (1, '2020-01-01 23:30:00')"],
                                ["SET time_zone = DEFAULT", "ALTER TABLE {t} ADD CHECK (id > 0)"], INSERT, sql="SELECT id, paid_date FROM {t}"),
    "stored_backslash": create_backslash_case("STORED", "ALTER TABLE {t} ADD CHECK (id > 0)"),
    "virtual_backslash": create_backslash_case("VIRTUAL", "ALTER TABLE {t} ADD amount int, ALGORITHM = INSTANT"),
    "indexed_backslash": create_backslash_case("VIRTUAL", "CREATE INDEX by_id ON {t} (id) ALGORITHM = INPLACE"),
    "null_auto_increment": TableCase(["CREATE TABLE {t} (id int PRIMARY KEY, serial_number int AUTO_INCREMENT NULL, KEY (serial_number))",
                                      "INSERT INTO {t} (id) VALUES (1), (2)", "UPDATE {t} SET serial_number = NULL WHERE id = 2"],
                                     ["ALTER TABLE {t} MODIFY serial_number bigint AUTO_INCREMENT"], INSERT),
}, mysql_environment={"TZ": "Europe/Berlin"})
