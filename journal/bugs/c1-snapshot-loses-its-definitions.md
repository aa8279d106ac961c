# C1: a transaction read NULL for a column that another session dropped

**Found by** independent tests of definitions and storage: `tools/repro/definitions/repeatable_read_reads_dropped_column_as_null.py`,
`tools/repro/definitions/repeatable_read_loses_definitions.py` and `tools/repro/storage/dropped_column_in_restored_pin.py`.

**How it showed.** In one `REPEATABLE READ` transaction, `count(note)` was 1000 and then 0. A widened column failed with `22P02`, and a dropped
table with `42P01`.

**Cause.** A flush wrote its file under the table's newest schema, even for rows that a snapshot at or above the horizon still read under an
older one. The scan took the absent column for one that had been added later. `DROP TABLE` removed the table from the next checkpoint, which is
the one that a durable lease keeps.

**Fix.** `ScanColumns` fails with `40001` if a row group of a later schema lacks a scanned column or stores it in another representation, and
`Pin` does so for a removed table. `DefinitionRetention` then avoids that error. After a drop or a change of type it waits 2 s, notes the newest
leased timestamp, and retains the table's definitions while any lease up to that one is at or above the horizon. Meanwhile files keep the schema
of their rows, are not merged across schemas, and a dropped table stays in pins and checkpoints. A restored store retains until it knows the
leases, and drops the tables that its log position does not list, so no format changes. `SELECT snapshot_timestamp()` now fixes a transaction's
definitions too; it had fixed only the timestamp and the sources.

**Rejected.** Retaining until the horizon passes the watermark of the DDL never ends for an idle or a finished source, whose horizon stands still.
Preferring the lease's pin does not help a replica that restarts. Refusing every later schema would fail transactions at each `ADD COLUMN`.

**Test.** `DefinitionRetentionTest`, `NewerDefinitionTest` and `RandomHeldSnapshotTest`.

**Cost.** A dropped table's memory and objects are freed at least 2 s later. A scan compares one more integer per column and row group. A
dropped table that is corrupt is removed at once, because it stops checkpoints, so its readers get `40001`.
