# A10: a backup succeeded on top of a damaged stored object

**Found by** an independent test of the operator's tools:
`tools/repro/operator/backup_succeeds_with_damaged_stored_object.py`.

**How it showed.** After one byte of the backup store was flipped, `backup --keep 1` succeeded and left only a backup that
could not be restored.

**Cause.** An object was reused if its name was listed.

**Fix.** `BackupUpload` reads each object that it would reuse and verifies its checksums. It copies a damaged one again: in
place if its end shows that it was the same object, which also repairs the earlier backups, and otherwise under another key.

**Rejected.** Verifying a sample, or only on request, leaves backups that succeed and cannot be restored.

**Test.** `BackupStoreTest.damagedObjectIsCopiedAgain`.

**Cost.** Each backup reads all of its reused objects from the backup store, so its duration grows with the data and not only
with the changes.
