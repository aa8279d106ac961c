# A16: DDL that failed with 58030 took effect, and DROP SOURCE left its slot and its key

**Found by** an independent test of definitions: `tools/repro/definitions/failed_drop_source_takes_effect.py`.

**How it showed.** S3 applied the put of a `DROP SOURCE` and then answered 503. The statement failed, the source was gone, and
its replication slot and `secrets/ID` stayed for ever.

**Cause.** An unknown outcome was reported as a failure. The cleanup ran only in the committing session, so a crash of the node
after the put had the same result.

**Fix.** The error is now `08007`; see [A1](a1-catalog-put-applied-twice.md). Before it commits, the session stores what it will
have to clean up as `cleanup/NODE_ID-ID` (`SourceCleanup`). If the record outlives the session, its node compares it with the
catalog once the version exists, and releases what the catalog no longer has. Other nodes do so after a minute.

**Rejected.** A list of pending cleanups in the catalog is atomic with the drop, but needs a new catalog format, which is not
available during a rolling upgrade, and a second catalog version for each drop. Comparing ciphertexts to find a replaced URL would
erase a live key after `secret.key` is rotated, so the salt's id is compared.

**Test.** `SourceCleanupTest`.

**Cost.** One put and one delete for each statement that ends a subscription, and one listing on each node after a catalog change.
If PostgreSQL is unreachable during a cleanup that no session runs, the command that drops the slot is in the node's log.
