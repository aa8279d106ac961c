# SAVE80: a table refused the cut of a successful backup

**Found by** an independent test of backups beside migrations: `tools/repro/operator/backup_cut_precedes_source_ddl.py`.

**How it showed.** `backup` succeeded during a reload, or after a backfill with another source 15 s late. The restored table failed with 55000,
neither command named it, and `--keep` deleted the backups that had it. Release 0.5.0 has the defect.

**Cause.** `CutSelection` compares checkpoints with the backup's start, but not the cut with the tables' loads and oldest valid snapshots.

**Fix.** `BackupCompleteness` applies a scan's checks to a backup's catalog and checkpoints, so no format or message changes, and earlier backups are covered.
While a load or DDL after the cut makes a table incomplete, the command opens later cuts, until 45 s after its start or `--cut-timeout`. The node holds the best
cut meanwhile, so a retry cannot fail the backup. Both commands name the remaining tables. `--keep` retains the newest complete copy of each.

**Rejected.** Failing the backup would leave a cluster without backups during a long load. A stricter `CutSelection` has no cut to fall back on when its wait ends.

**Test.** The script's cases `late_source` and `reload` (a later cut), and `long_reload` (the names and `--keep`).

**Cost.** A backup beside a long load takes 45 s. The commands read each checkpoint's listings again. A table that stays incomplete retains one old backup until it is repaired or dropped.
