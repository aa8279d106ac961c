# A snapshot that was pending in a restored backup had later definitions

- **Found by** an independent test of the operator's tools.
- **Symptom.** A view was replaced after a pending snapshot's timestamp, and before a backup. In the restored cluster the snapshot became `ready` with the later view.
- **Cause.** DDL stores what it replaces or creates under `snapshots/ID/`, and a backup had the objects of ready snapshots only.
- **Fix.** The backup compares the definitions of the timestamp with its catalog, and embeds the difference as that of one DDL statement. If a late source's rows
  would not fit it, the snapshot has failed in the backup's catalog. So has one that was dropped or failed meanwhile, because its objects may be gone.
- **Rejected.** Copying `definitions`: the restored sources can be before the timestamp again, and would send rows for a table that was dropped since.
- **Limit.** A backup by release 0.5.0 has no record of such DDL: see [SAVE22](save22-pending-snapshot-in-earlier-backup.md).
- **Tests.** `SnapshotDefinitionTest.laterDefinitionsDoNotApplyAfterARestore`, `PendingSnapshotBackupTest`, `operator/restored_pending_snapshot_has_later_view.py`.
