# B15: enums of a source that finished under 0.2.0 compared as text

**Found by** an independent reading of the upgrade. `max(level)` was `low` where PostgreSQL gives `high`
(tools/repro/postgres/finished_source_keeps_text_semantics.py). `money`, `inet`, `citext` and arrays had the same fault.

**Cause.** Release 0.2.0 mirrored those types as text. A source's first connection corrects that, but a finished source never connects, and `FINISH` had deleted its state.

**Fix.** When a node starts, `FinishedTextMigration` finds the text columns in which such a source has a value, in the tables that no other PostgreSQL source maps.

- The catalog still has the URL, so it reads the types from the server, and checks the stored texts against them.
- If no server has the column, it becomes opaque. `ALTER COLUMN ... TYPE text` or a new source with that table gives it a type again.
- A query of such a column waits for the migration and is planned again, so the first one after the upgrade is right too.
- A source of 0.2.0 that is finished now, without ever connecting, records what its state tells before that is deleted.

Refusing only ordering is not enough: equality differs for `citext`, and for each literal that is not its type's own spelling. Guessing from the values fails because any word can be an enum's label.

**Test.** `FinishedSourceUpgradeTest`.

**Cost.** One connection per node to each such server, once. If the server is gone, real text columns need one statement each. Such a cluster repeats a `LIMIT 1` query per text column of its pushed tables at each start.
