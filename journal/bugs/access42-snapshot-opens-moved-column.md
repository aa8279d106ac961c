# ACCESS42: after a sharded column migration, an earlier snapshot showed a column that was never granted

**Found by** an independent test of clients: `tools/repro/postgres/snapshot_opens_replaced_column.py`.

**How it showed.** Two shards dropped `a` and renamed `b` to `a`. A role with a grant on `b` then read the dropped `a` in a named snapshot or an open transaction. A policy and a later view read the wrong column there too.

**Cause.** With several shards a mirrored column keeps its id with its name, and values, grants and view bindings move between the ids. The checks took an id for the same column in the planned and the newest catalog.

**Fix.** `ColumnIdentities` gives each source's values an identity that moves with them, at feature level 4. A grant is checked on the column that has the planned values now, and replaced values count as a dropped column.
A policy uses its binding of the snapshot's time. A later view or policy on such a column fails, with `55000` in a named snapshot and `40001` in a transaction.

**Rejected.** A version per column, as tables have. It cannot tell moved values from replaced ones, so it would refuse a role that may read them.

**Left.** A migration that preceded feature level 4 is not recorded, so snapshots from before it keep the bug.

**Cost.** One catalog entry per moved column and source.

**Test.** `MovedRightsTest.earlierSnapshotFollowsTheColumnsThatShardsHaveMoved`.
