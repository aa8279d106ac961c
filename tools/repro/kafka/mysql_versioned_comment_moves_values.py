#!/usr/bin/env python3
"""P3, P283: Debezium skips a comment for MySQL 8.4 that the server executes. If that moves a column, later values arrive under other names.

Each table must equal MySQL's, or its queries must fail. `--control` gives the comment the version 8.0.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))
from debezium_source import TableCase, run_table_cases

# The table is created after the snapshot, so that the control's move is online.
CREATE = "CREATE TABLE {t} (id int PRIMARY KEY, debit int, credit int)"
MOVE = "ALTER TABLE {t} MODIFY debit int /*!VERSION AFTER credit */"

run_table_cases("mysql_versioned_comment_moves_values", True, {
    "moved": TableCase(["DO 0"], [CREATE, MOVE.replace("VERSION", "80400")], ("INSERT INTO {t} (id, debit, credit) VALUES (1, 10, 20)",),
                       (CREATE, MOVE.replace("VERSION", "80000")), "SELECT id, debit, credit FROM {t}")})
