# A24: `restore` refused its own repetition and a symbolic link

**Found by** an independent test of the operator's tools: `tools/repro/operator/restore_refuses_a_valid_target.py`.

**How it showed.** The command said that `--to` was not empty when it was repeated after a newer backup had ended, and when
`--to` was a link to an empty directory.

**Cause.** It accepted only the marker of the backup that it had just chosen. The directory store listed a link at its root
as a file.

**Fix.** The marker of any interrupted restore is accepted, unless a cluster has run on the target. If it names another
backup, that backup's objects are deleted first. The directory store resolves its root. The command also fails if a node has
created a catalog in the target meanwhile.

**Rejected.** Continuing the older backup would silently restore less than the newest has, and `--keep` may have deleted it.

**Test.** `BackupStoreTest.interruptedRestoreIsRepeatedWithANewerBackup` and `restoreAcceptsASymbolicLinkToAnEmptyDirectory`.

**Cost.** None.
