# SAVE22: a snapshot that was pending in a backup of 0.5.0 got the backup's definitions

- **Found by** reading [the fix for newer backups](restored-pending-snapshot-has-later-definitions.md), and then shown by `operator/restored_pending_snapshot_has_later_view.py --earlier-backup`.
- **Symptom.** The restored snapshot became `ready`, and a view that was replaced after its timestamp counted 50 rows instead of 10.
- **Cause.** Such a backup has neither the former definitions nor the time of any DDL, so the right answer is unknown.
- **Fix.** A backup now marks each pending snapshot whose DDL it has. `restore` fails an unmarked one, unless its timestamp is over an hour after the backup's
  start and its newest checkpoint. No DDL in the backup can follow such a timestamp, unless `--cut-timeout` was as long and no source advanced.
- **Rejected.** The feature level does not tell the releases apart during an upgrade.
- **Cost.** The snapshot also fails if there was no DDL. Its error names the remedy, the `restore` of 0.5.0.
- **Tests.** `BackupStoreTest.pendingSnapshotFailsIfItsBackupCanHaveUnrecordedDdl`, and the script.
