# H90: after DROP SOURCE, the other shards' rows showed its column default

Found as a lead by an independent test of clients. It has no script.

**How it showed.** One of two shards added `total int DEFAULT 4`, and its source was dropped. The other shard's rows then showed 4, a value that
this shard never had.

**Cause.** [B9](b9-shard-differences.md) refuses such a column only while an existing source fills it, to tell it from a column that an operator has added.

**Fix.** `DROP SOURCE` records those columns in the table's origin. They fail until the remaining shards have them, or the operator drops them.

**Rejected.** Dropping the column would break its views and grants while a shard is only being replaced.

**Test.** `OnlineChangeSnapshotTest.defaultOfADroppedSourceIsNotShownForOtherShards`. **Cost.** One catalog field, from feature level 2 on.
