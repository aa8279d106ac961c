# WRITE31: a node with a full disk denied a commit that it had stored

- **Found by** an independent test of the operator's procedures.
- **Symptom.** An `INSERT` ended with `08007`. The documented check on the same node found no row, so the client repeated it, and the table had two.
- **Cause.** The commit was in the object store, but the node could not write its own copy of that version. That counted as an outage of the store, so peers that had not polled yet confirmed its older version.
- **Fix.** The node remembers the version that it cannot save, and that version's `Visibility`. A statement that could depend on it fails with `55000`, and the error names the disk. A later review found that a concurrent read could replace that record with an older version's, so the newest one stays.
- **Rejected.** Adopting the version without saving it: the node's log could then refer to a version that it cannot repair. Refusing every statement: a changed writable table does not affect queries of mirrored tables.
- **Cost.** If a majority's disks are full, those nodes refuse to read writable tables after such a commit, and refuse every statement after a revocation.
- **Test.** `CatalogConfirmationTest.nodeThatCannotSaveItsStoredCommitConfirmsNoOlderVersion`, and `operator/full_disk_hides_stored_commit.py`.
