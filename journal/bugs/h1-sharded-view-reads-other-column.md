# H1 and H8: with two shards, a view or a grant moved to another column

**Found by** an independent test of the connector: `tools/repro/postgres/sharded_view_reads_other_column.py` and
`tools/repro/postgres/sharded_column_grant_moves.py`.

**How it showed.** Each shard dropped `price` and renamed `cost` to `price`. A view of `price` then showed the cost, and a role with a
grant on `price` could read it. With one shard, both failed as they should.

**Cause.** Views and grants record mirrored column ids. While another shard has a name, a source's column of that name takes over its id.

**Fix.** At each reading, `ColumnLineage` follows every view's columns through that source's drops and renames, and stores the result per
source. A query reads a column only if all active sources agree on it. A column grant ends when another column takes over its id, unless the
role could read that one too.

**What failed.** The first version let the first shard decide, and recognized the later ones by `TableOrigin.replacements`. But after one shard
has renamed `price` and added another, the second shard's `price` moves to the new id without any DDL of its own, and later moves back.

**Test.** `ShardedViewTest`.

**Cost.** A view that is created while the shards differ in such a column fails once the next shard migrates, and must be replaced. A backfill
on several shards now ends a column grant, as it does on one shard and in PostgreSQL.
