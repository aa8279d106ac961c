# B9: `SELECT *` had another order after shards exchanged two column names

**Found by** a test of migrations on two shards. It has no script. The values were right by name.

**Cause.** While another shard has the old names, the mirrored columns keep their names and the values move. On the source, the names move.

**Fix.** `ColumnMatcher` gives the replaced columns the source's order, within their positions. Following the source's whole order would also move a backfilled column, and shards can disagree on it.

**Test.** `ShardDifferenceTest.columnsThatExchangeTheirNamesHaveTheSourcesOrder`.

**Cost.** None. It needs feature level 2.
