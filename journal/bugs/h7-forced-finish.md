# H7: `FINISH FORCE` was refused for good behind DDL that changes rows

**Found by** an independent test of the fixes of B5 and B14: `tools/repro/postgres/forced_finish_refused_after_ddl.py --case dropped_partition`. The server was lost after the mirror had read a drop that
its stream had not reached. The cluster's snapshot then stood still until saved rows were dropped.

**Cause.** The table refused the snapshots before the reading, which the watermark would never pass.

**Fix.** When the connector reads DDL ahead of its stream, `RevertibleDdl` keeps the table's previous limit in the catalog. It removes that before the first batch that can have the DDL's
transaction or an effect of it. If the watermark stands still, `FINISH FORCE` restores the limit and removes the new masks, so the table is a prefix of the source again.

Without that entry, the source still finishes, and the table fails until `RELOAD TABLE` accepts its rows. Accepting them silently, as 0.3.0 did, can show
half of a transaction that archives and drops a partition. A table whose reload has reached the log has no rows to keep, and still refuses `FINISH`.

**Tests.** `ForcedFinishTest`, and `OnlineChangeSnapshotTest.forcedFinishKeepsTheRowsThatDdlHasRemovedAheadOfTheStream`.

**Cost.** The catalog field `revertMicros` at feature level 2, and one more catalog write for DDL that a periodic reading finds first.
