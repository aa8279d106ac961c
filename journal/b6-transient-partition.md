# B6: a partition that was attached only between two readings

An independent test of the PostgreSQL connector attached a table with rows and detached it while the mirror was stopped. The snapshots in
between lacked those rows (tools/repro/postgres/transient_partition_is_missed.py).

**Cause.** The stream sends no rows for either statement, and the parent's catalog rows do not change.

**Fix.** `TransientMemberDetector` looks for two other traces, and the possible parents refuse the snapshots before that reading.

- `DETACH` and `NO INHERIT` replace the `pg_attribute` row of each inherited column. The slot's `catalog_xmin` tells which versions are recent, also after a restart.
- A member that was dropped leaves only the server's count of deleted `pg_inherits` rows, which the connector's state now saves. It names
  no parent, so it counts only after a gap of over 1 s between readings.

Refusing every backlog of a partitioned table would be exact, but also refuses queries without any DDL.

**Open.** A member that is attached and then dropped is missed within one normal interval of the readings, or if the mirror answers before the server has flushed
its statistics, which takes up to 10 s. Nothing else on the server records it.

**Tests.** `DdlPositionTest.snapshotWithABrieflyAttachedPartitionIsNotAnsweredWithoutIt` and `snapshotWithABriefChildIsNotAnsweredWithoutIt`.

**Cost.** One more catalog query after DDL, and version 4 of the state. Attaching or detaching a table also makes other parents with the same columns refuse earlier snapshots.
