#!/usr/bin/env python3
"""P282: a migration that creates a table and changes a column's type before its first row fails that table until a new snapshot.
So does such a change of an emptied table, and a new default beside a TRUNCATE.

The topics have every row. Each table must equal PostgreSQL's. `--control` omits the change of the type.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))
from debezium_source import TableCase, run_table_cases

CREATE = "CREATE TABLE {t} (id int PRIMARY KEY, amount int)"
WIDEN = "ALTER TABLE {t} ALTER amount TYPE bigint"
INSERT = "INSERT INTO {t} VALUES (1, 1)"
INDEX = "CREATE INDEX ON {t} (amount)"

run_table_cases("empty_rewrite_fails_new_table", False, {
    "existing": TableCase([CREATE, INSERT], []),
    "emptied": TableCase([CREATE, INSERT], [f"DELETE FROM {{t}}; {WIDEN}; {INSERT}"]),
    "defaulted": TableCase([CREATE, INSERT], [f"TRUNCATE {{t}}; ALTER TABLE {{t}} ALTER amount SET DEFAULT 5; {INSERT}"]),
    "indexed": TableCase([], [f"{CREATE}; {WIDEN}; {INSERT}; {INDEX}"], control=(f"{CREATE}; {INSERT}; {INDEX}",)),
    "analyzed": TableCase([], [f"{CREATE}; {WIDEN}; ANALYZE {{t}}"], (INSERT,), (f"{CREATE}; ANALYZE {{t}}",)),
}, accepts_refusal=False)
