#!/usr/bin/env python3
"""P3, P283: Debezium skips a comment for MySQL 8.4 that the server executes. If that moves a column, later values arrive under other names.

In the case `moved`, the comment ends the statement, so Debezium's record lacks it.
Each table must equal MySQL's, or its queries must fail. `--control` gives each comment the version 8.2, the last that Debezium reads.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))
from debezium_source import TableCase, run_table_cases

# The table is created after the snapshot, so that the control's move is online.
CREATE = "CREATE TABLE {t} (id int PRIMARY KEY, debit int, credit int)"
MOVE = "ALTER TABLE {t} MODIFY debit int /*!VERSION AFTER credit */"


def create_case(*statements: str, debit: int = 10) -> TableCase:
    return TableCase(["DO 0"], [sql.replace("VERSION", "80400") for sql in statements], (f"INSERT INTO {{t}} (id, debit, credit) VALUES (1, {debit}, 20)",),
                     tuple(sql.replace("VERSION", "80200") for sql in statements), "SELECT id, debit, credit FROM {t}")


run_table_cases("mysql_versioned_comment_moves_values", True, {
    "moved": create_case(CREATE, MOVE),
    "first_clause": create_case(CREATE, MOVE + ", COMMENT 'moved'"),
    "only_clause": create_case(CREATE, "ALTER TABLE {t} /*!VERSION MODIFY debit int AFTER credit */"),
    "größe": create_case(CREATE, "ALTER TABLE {t} /*!VERSION MODIFY debit int AFTER credit */"),
    "spaced_name": create_case(CREATE, "ALTER TABLE`shop` . /* migration */ {t} /*!VERSION MODIFY debit int AFTER credit */"),
    "unsigned_column": create_case(CREATE.replace("debit int", "debit int /*!VERSION UNSIGNED */"), debit=4_000_000_000),
    "whole_statement": create_case(CREATE, "/*!VERSION ALTER TABLE {t} MODIFY debit int AFTER credit */")})
