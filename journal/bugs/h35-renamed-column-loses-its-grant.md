# H35: with two shards, a renamed column lost its grant

**Found by** an independent test of the fix of H8: `tools/repro/postgres/view_and_grant_migrations.py`.

**How it showed.** Each shard renamed `price` to `old_price` and added another `price`. The role that was granted `price` could read neither.

**Cause.** The shards' `price` columns move among the mirrored columns one at a time. A grant named only a mirrored column, so the first move
that mixed granted and ungranted values ended it, and nothing recorded where the granted values had gone.

**Fix.** `ColumnGrantUpdater` follows each source's column. While a mirrored column has ungranted values of one source, the role has a
`PENDING_SELECT` for each other source, which allows nothing. It becomes `SELECT` when all sources agree, so shards end as one shard does.
`REVOKE` removes pending grants too.

**Rejected.** Ignoring a column's move back repairs only this order of steps. If both statements share a transaction, the values end in a new
mirrored column. Moving the grant with the first shard exposes the other shards' values.

**Tests.** `ShardedViewTest`, and `ColumnLineageTest`, which runs 17 migrations in random interleavings of two shards.

**Cost.** A catalog value and a field at feature level 2. While 0.3.0 nodes remain, such a grant ends instead of becoming pending.
