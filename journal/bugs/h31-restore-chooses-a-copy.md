# H31: `restore` chose the backup of a restored copy

**Found by** an independent test of the fix of H70: `tools/repro/operator/restore_takes_drill_with_silent_source.py`.

**How it showed.** A drill was backed up after the original. `restore` without `--backup` returned the drill's 100 rows instead of 1,100.

**Cause.** `BackupChooser` let a restored cluster replace the original if its cut was not earlier. While one source is silent, all
cuts are equal, although the original has more transactions of another source, or more DDL.

**Fix.** The newest backup must also contain the last transaction of each source in the other clusters' newest backups, by its
timestamp and, for a copy's pushed source, by its sequence. A source that it lacks must have ended before its cut. At equal cuts, a copy
must not have older definitions. Otherwise the command lists the candidates and asks for `--backup`.

**Rejected.** Comparing sequences alone: each cluster's PostgreSQL connector assigns its own, and one test transaction in a drill would
make the original ambiguous for as long as that source is idle.

**Test.** `BackupChooserTest`; its 9 refusals failed before the fix.

**Cost.** `restore` decodes two more catalogs for each other cluster in the store.
