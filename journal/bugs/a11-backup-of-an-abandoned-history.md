# A11: after a rollback, a backup kept the abandoned history's objects

**Found by** an independent test of the operator's tools:
`tools/repro/operator/backup_reuses_objects_of_abandoned_history.py`.

**How it showed.** A cluster was rolled back to a cold copy, and saved other rows. The next backup copied nothing, and
restored to the abandoned rows.

**Cause.** Object names follow from log indexes, so both histories used the same ones, and the backup compared only names.

**Fix.** An object is reused only if its size and its last 4 KiB equal the cluster's. Every format ends with checksums that
cover the rest. An object that differs is stored under another prefix, so the backups of both histories stay whole. The
manifest records each object's key and a fingerprint, which `restore` checks.

**Rejected.** A CRC-32C of the whole object is useless for small objects: they end with their own CRC, so it depends only on
their size. Overwriting the object would silently change the earlier backup. Hashing whole objects on the node would read the
entire cluster for each backup.

**Test.** `BackupStoreTest.eachHistoryKeepsItsObjectOfTheSameNameAndSize` and
`restoreRefusesAnObjectThatAnotherHistoryHasReplaced`.

**Cost.** One small read from the cluster for each reused object. Manifests have format version 2, which 0.3.0 cannot
restore.
