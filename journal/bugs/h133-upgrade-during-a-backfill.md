# H133: a view fails if the upgrade falls inside a backfill that changes values

**Found by** an independent test of upgrades: `tools/repro/operator/upgrade_during_shard_migrations.py --case backfill`. It is open.

**Cause.** Release 0.3.0 recorded neither a view's columns nor a column's age, and keeps no earlier catalog. So the view is bound as if it were created at the upgrade.

**Partial fix.** A backfill that keeps the values is followed, by [the comparison of H2](h2-view-loses-backfilled-column.md). One that changes them fails the
view with `55000` until it is replaced.

**Rejected.** Taking every later column for younger than an upgraded view makes it show `cost` as `price` after `DROP price; RENAME cost TO price`, which is C2.

**No fix exists.** On 0.3.0, view `va` was created before `ADD cost` on its table, and `vb` after it on an equal table. Their entries in the catalog, and those of the tables and their origins, differed only in ids
and names, and the data directory had no earlier version of the catalog. After the same DDL, `va` must follow the backfill and `vb` must fail, as in C2. A column takes no id from the views' sequence, so the ids do not order them.
