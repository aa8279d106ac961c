# H100: after a DROP TABLE, one open transaction stopped all backups

**Found by** an independent test of the operator's tools, as a lead. Script: `tools/repro/operator/backup_after_ddl_in_an_open_transaction.py`.

**How it showed.** While a source was inside a large transaction, an unrelated table was dropped or altered. Each later backup timed
out with "has not written a checkpoint since the last DDL". Release 0.3.0 made the backup.

**Cause.** The fix of [A3](a3-backup-has-ddl-after-its-cut.md) required a checkpoint's table versions to equal the catalog's, and a
source cannot write a checkpoint inside a transaction.

**Fix.** A checkpoint may precede DDL from before the backup's start if it has every transaction that the source has saved. The
restored source then applies that DDL, as it would after a crash. Such DDL during the choice of the cut still needs a new checkpoint,
so that one backup can time out; the next succeeds.

**Rejected.** Removing the comparison would accept a checkpoint whose following, saved transactions use the old definitions.

**Test.** `CutSelectionTest.earlierDdlNeedsNoCheckpointOfASourceThatHasSavedNothingSince`.

**Cost.** None.
