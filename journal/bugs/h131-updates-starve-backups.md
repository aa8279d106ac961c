# H131: updates without DDL made every backup fail

**Found by** an independent test of the operator's tools: `tools/repro/operator/backup_takes_refused_snapshots_for_ddl.py`.

**How it showed.** One row of a table was updated 8 times a second. Its generated column calls a function that depends on the time
zone. `backup` timed out with "has not written a checkpoint since the last DDL".

**Cause.** For each superseded row version, the connector raises the table's oldest valid snapshot. `CutSelection` took each rise for DDL, which
needs new checkpoints of all sources.

**Fix.** A rise only refuses more snapshots, so it cannot make a backup wrong. After 30 s a backup stops waiting for a cut that follows the last one.
That table then refuses the cut in the restored cluster, as it does in the original, until `RESUME`. `restore` names it.

**Rejected.** Ignoring rises from the start would make a table unreadable after one dropped partition, for which one more checkpoint is enough.
Storing an earlier value would answer from a snapshot that may have wrong values.

**Test.** `CutSelectionTest.raisedOldestSnapshotDelaysTheCutOnlyUntilTheTimeout`. The script also restores the backup and resumes it.

**Cost.** Such a backup takes 30 s longer.
