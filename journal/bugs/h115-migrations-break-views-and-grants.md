# H115: two common migrations broke a view or a grant

**Found by** an independent test of the clients: `tools/repro/postgres/migration_breaks_view_or_grant.py`. Release 0.3.0 passes it.

**How it showed.** A copy without a key that replaced a table ended all its grants. A backfill in one transaction made the column's views fail.

**Causes.** The fix of H41 required a grant on the copy, which could not be mirrored. The fix of C2 required a reading that saw the temporary column.

**Fix.** A table that could not be mirrored counts as new, as it does if one transaction creates and renames it. For the backfill, the source's catalog has
the order of the commands: `ADD COLUMN` updates the `pg_class` row, and a drop or a rename does not. If that row's command precedes the drop's, and the new
column's follows it, the column was renamed to the name (`ColumnHistory.readRenamedColumns`).

**Rejected.** The stream's Relation message shows the temporary name, but only after the reading, and its positions are ambiguous beside a dropped column.

**Left.** If the transaction updates `pg_class` again after the drop, as by adding another column, the proof is gone and the view fails with its remedy.

**Tests.** `ShardedViewTest.backfillInOneTransactionIsFollowedButNoDropAndAddition` and `copyThatWasNeverMirroredKeepsTheGrantsOfTheTableThatItReplaces`.

**Cost.** One catalog query per replaced column.
