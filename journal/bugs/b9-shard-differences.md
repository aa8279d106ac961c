# B9: values that a source does not have

An independent test of the PostgreSQL connector reproduced the differences that the manual listed as limits
(tools/repro/postgres/documented_mirror_differences.py). `ShardDifferenceTest` has a test for each fix.

| Case | Cause | Fix |
| --- | --- | --- |
| `unmigrated_shard_default` | Rows without a column show its default, which is the first shard's. | `BindingChecker` refuses the column for a followed source that lacks it. Showing NULL instead would need a rewrite of each shard's rows when it migrates, or a mask in every scan, and a sum would silently cover only some shards. |
| `unmigrated_shard_time_zone` | Any change to timestamptz widened the column, which reads the other shards' values as UTC. | Only a change without a rewrite shows that they are UTC. Otherwise the column fails until the last shard has migrated. |
| `pushed_values_in_different_rows` | Equal counts of values were taken for a backfill. | A backfill requires that no row has the old value without the new one. If the sender has filled each column in other rows, the old column keeps the name, and the new one's values stay hidden. |
| `dropped_values_reappear` | A new column took over the hidden one of its name. | A column that is added after the drop was read gets its own, and a finished source's binding loses the name. A renamed column still takes over, as a backfill needs. |
| `regclass_of_dropped_table` | Only a changed name of an object was compared, not a missing one. | A missing one reloads too. |
| `partition_bound_with_backslash` | The bound's text followed the database's `standard_conforming_strings`. | The connector sets it. |

`SchemaChangeTest.shardsMigrateAtDifferentTimesWithoutAReload` required the other shard's default, which is the first bug. It now requires the refusal.

**Cost.** `SELECT *` fails while only some shards have a new column with a default. Any dropped relation reloads the tables with a `regclass` column.

b9-object-names.md limits that reload to the tables whose values name the relation.
