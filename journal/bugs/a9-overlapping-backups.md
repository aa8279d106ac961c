# A9: of two overlapping backups, `--keep` deleted the later cut

**Found by** an independent test of the operator's tools: `tools/repro/operator/overlapping_backups_keep_the_older_cut.py`.

**How it showed.** A slow backup ended after a later one. Both succeeded, and the slow one's `--keep 1` deleted the other,
with 1,000 rows that only it had.

**Cause.** A backup was named when it ended. The same design let a deletion remove an object that a running backup had just
decided to reuse.

**Fix.** A backup is named when it begins, since it has everything that was saved before then. The name also follows all
existing ones, so a clock that was set back cannot make `--keep` delete the new backup. A deletion stores its keys under
`deletions/` before it reads the manifests for the last time, and a backup reads those after it has stored its manifest. One
of them therefore sees the other: the deletion spares the object, or the backup copies it again under another key. A damaged
manifest of an old backup no longer stops deletions.

**Rejected.** A lock in the store needs a timeout, and a paused command outlives any timeout. Ordering by the cut's timestamp
fails when a source has no watermark.

**Test.** `BackupStoreTest`, which runs each command before each request of the other.

**Cost.** Two more listings for each backup.
