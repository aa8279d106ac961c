# B9: a column name that a shard used only between two readings

An independent test of the PostgreSQL connector ran `DROP a; ADD a; UPDATE; RENAME a TO b` on one shard between two readings, while
another had run the first three steps (tools/repro/postgres/documented_mirror_differences.py, `transient_column_name`). The mirror showed
NULL in `b` for the second shard, and hid that shard's `a`.

**Cause.** The first shard's catalog is the same after `DROP a; ADD b`, where NULL is the right answer.

**Fix.** Where the stream proves the former name, the columns are matched. A Relation message lists columns in the order of their numbers,
so a position identifies a column if each dropped one before it was already gone. That holds for a drop that the stream has passed, or
that was the first command of the change's own transaction (`ColumnHistory.mapFormerNames`). The proof can arrive after the reading was
applied, so it starts another reconciliation.

Without that proof, the column is refused. The catalog records which shards have replaced a column (`ColumnReplacement`). If another
shard drops it without a replacement, its new columns fail for those shards until they have them. A plain `DROP a; ADD b` stays readable.

| Rejected design | Why |
| --- | --- |
| Match the shards' columns by `attnum` | A shard that was restored from a dump has lost its gaps. |
| Take the next new column for the replacement | It is wrong if the migration adds and drops a third column in between. |
| Also leave a column that another shard fills | Each shard then hid the other's column for good, which seed 18 of `RandomMigrationTest` showed. |

**Tests.** `ShardDifferenceTest.columnNameThatOnlyTheStreamShowsMatchesTheOtherShardsColumn` and `columnThatMayHaveHadTheOtherShardsNameIsRefused`.

**Cost.** That refusal, and a catalog field at feature level 2.
