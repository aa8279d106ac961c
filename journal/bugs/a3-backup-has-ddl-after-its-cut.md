# A3: a backup had the catalog of its end and the rows of its start

**Found by** an independent test of the operator's tools: `tools/repro/operator/backup_has_ddl_after_its_cut.py`.

**How it showed.** DDL ran while `backup` waited for another source's checkpoint. The restored cluster lacked a table and a
column that existed at the printed cut, and resent transactions were refused or filled the wrong column.

**Cause.** The backup took the newest catalog at its last poll, and kept checkpoints that it had chosen before.

**Fix.** `CutSelection` compares each poll's catalog with the previous one. If a table, view or source was changed or
dropped, every source needs a checkpoint that follows that version in its log. The backup then has the DDL and all that was
saved before it. Each checkpoint's table versions must also equal the catalog's, and no checkpoint may be newer than the
catalog. Sources write checkpoints at random phases of 10 s, so frequent DDL would prevent a cut. After a backup has waited
for 15 s, each source therefore writes one at once after DDL.

**Rejected.** Keeping the catalog of the start makes later checkpoints name ids that the restored cluster would use again.
Requiring a new checkpoint after every kind of DDL would let a job that only creates tables or roles starve backups, although
an added definition changes no row at the cut.

A first version also required a checkpoint after the last DDL before the backup, of any kind. A later test
(`tools/repro/operator/backup_waits_for_an_open_transaction.py`) showed that one open transaction then stopped all backups after a
`CREATE TABLE`. Earlier DDL now counts only through the table versions.

**Test.** `CutSelectionTest`, and `tools/repro/operator/random_backups.py` on real processes.

**Cost.** DDL that changes or drops a definition delays a running backup by one checkpoint. A backup times out if such DDL
never pauses for about 2 s.
