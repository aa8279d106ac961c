# A4: COMMIT dropped a table that its DROP never meant

**Found by** an independent test of definitions: `tools/repro/definitions/commit_drops_other_object.py`.

**How it showed.** `BEGIN; DROP TABLE parcel_draft`, a swap of two tables in another session, and `COMMIT` dropped the production table.

**Cause.** The commit repeated each statement by name on the newest catalog, and compared nothing with its first run.

**Fix.** `StatementTargets` lists the ids of the relations, columns, sources and roles that a statement acted on, including those of `CASCADE`.
The commit fails with `40001` unless the repetition has the same ones. A target that has been dropped may be absent, and objects of the same
transaction compare by name, because their ids are allocated again. `ACTIVATE` checks the source's readiness again.

**Rejected.** Failing at any concurrent DDL would break parallel migrations and every transaction beside a connector. Comparing the two changes to the
catalog misses a `REVOKE` that has become a no-op. A script of DDL alone is exempt: it is equivalent to the same script after the other commit, and
shards run `CREATE TABLE IF NOT EXISTS` scripts at the same time.

**Test.** `ConcurrentDefinitionTest`.

**Cost.** A commit builds one more catalog per statement. `GRANT ON ALL TABLES` fails if a table is created in that schema before its commit.
