#!/usr/bin/env python3
"""P282: DDL that keeps every value fails a MySQL table until a new snapshot. mysqldump writes DISABLE KEYS for each table.

Each table must equal MySQL's. `--control` omits those statements.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))
from debezium_source import TableCase, run_table_cases

CREATE = "CREATE TABLE {t} (id int PRIMARY KEY, body text NOT NULL)"
ROWS = "INSERT INTO {t} VALUES (1, 'a'), (2, 'b')"
INSERT = ("INSERT INTO {t} VALUES (3, 'c')",)

run_table_cases("mysql_harmless_ddl_fails_table", True, {
    "nullable_text": TableCase([CREATE, ROWS], ["ALTER TABLE {t} MODIFY body text NULL"], INSERT),
    "commented_text": TableCase([CREATE, ROWS], ["ALTER TABLE {t} MODIFY body text NOT NULL COMMENT 'Markdown'"], INSERT),
    "same_character_set": TableCase([CREATE + " CHARSET utf8mb4", ROWS], ["ALTER TABLE {t} CONVERT TO CHARACTER SET utf8mb4 COLLATE utf8mb4_bin"], INSERT),
    "copy_in_utc": TableCase(["CREATE TABLE {t} (id int PRIMARY KEY, amount int, paid_at timestamp NULL, twice int AS (amount * 2) STORED)",
                              "INSERT INTO {t} (id, amount, paid_at) VALUES (1, 1, '2024-10-27 01:30:00')"], ["ALTER TABLE {t} MODIFY amount bigint"],
                             ("INSERT INTO {t} (id) VALUES (3)",), sql="SELECT id, amount, twice FROM {t}"),
    "auto_increment_key": TableCase(["CREATE TABLE {t} (id int AUTO_INCREMENT PRIMARY KEY, body text NOT NULL)", ROWS],
                                    ["ALTER TABLE {t} MODIFY id bigint AUTO_INCREMENT", "ALTER TABLE {t} MODIFY id bigint AUTO_INCREMENT COMMENT 'Key'"], INSERT),
    "json_path": TableCase(["""CREATE TABLE {t} (id int PRIMARY KEY, body json, name varchar(30) AS (body->>'$."first name"'))""",
                            """INSERT INTO {t} (id, body) VALUES (1, '{"first name": "a"}')"""],
                           ["CREATE INDEX by_name ON {t} (name)", "ALTER TABLE {t} ADD CHECK (id > 0)"],
                           ("INSERT INTO {t} (id) VALUES (3)",), sql="SELECT id, name FROM {t}"),
    "imported_dump": TableCase([], [CREATE, "/*!40000 ALTER TABLE {t} DISABLE KEYS */", ROWS, "/*!40000 ALTER TABLE {t} ENABLE KEYS */"], INSERT,
                               (CREATE, ROWS)),
}, accepts_refusal=False)
