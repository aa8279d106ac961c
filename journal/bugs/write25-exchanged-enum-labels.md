# WRITE25, WRITE32, WRITE33: a copy of an enum column went wrong while shards renamed its values

- **Found by** an independent test of the fix for [WRITE22](write22-label-with-two-meanings.md) (WRITE25), by that fix's author (WRITE32), and by reading it (WRITE33).
- **Symptoms.**
  - WRITE25: one shard had exchanged two labels, and a table that was created between the other's steps got a wrong value.
  - WRITE32: a table that was created after the first step never followed, so its joins failed with `42883`.
  - WRITE33: a table that was created during a rename kept the old label, with its new meaning, if the last shard committed the rename together with an `ADD VALUE` of that label.
- **Cause.** The catalog had one map of renames per column, and dropped an entry once every shard had the new label. After an exchange every shard has every label, so the lagging shard looked like the leading one.
- **Fix.** While a rename is pending, the catalog has an id for each value of each source's definition (`PendingRenames`). Both rules now derive from those ids:
  - A statement that stores the column fails with `55000` while a label has two ids, or while the column is opaque because the orders conflict.
  - A column with the shards' merged type follows by id. If the new merged type has a label with two meanings, the column takes one source's definition instead, and follows that source.
- **Second fix.** In 24 random migrations of two or three shards, with a copy after each step, no copy was wrong, but one history left two that did not follow. They had the leading shard's definition, and took a merged type with
  a reused label. Such a column now keeps its definition (`copyKeepsTheLeadingDefinitionWhileALabelHasTwoMeanings`), and 40 histories passed.
- **Rejected.** Keeping a rename pending while the orders conflict: the lagging shard's steps then compose with the leading one's into a map that is right for neither.
- **Cost.** `enumValues` replaces the unreleased `pendingLabelRenames`, and has all labels of each definition until the rename completes.
- **Tests.** `SavedTableTest.copyIsRefusedOrFollowsAnExchangeOfLabels` and `copyFollowsARenameThatTheLastShardCommitsWithAReuse`, and `postgres/copied_enum_follows_lagging_shard.py`.
