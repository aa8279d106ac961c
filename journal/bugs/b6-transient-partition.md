# B6: a partition that was attached only between two readings

An independent test of the PostgreSQL connector attached a table with rows, and detached or dropped it while the mirror was stopped. The snapshots in
between lacked those rows (tools/repro/postgres/transient_partition_is_missed.py, also with `--drop`).

**Cause.** The stream sends no rows for these statements, and the parent's catalog rows do not change.

**Fix.** `TransientMemberDetector` looks for two other traces, and the possible parents refuse the snapshots before that reading.

- `DETACH` and `NO INHERIT` replace the `pg_attribute` row of each inherited column. The slot's `catalog_xmin` tells which versions are recent, also after a restart.
- A dropped member leaves a deleted row in `pg_inherits`, which the slot keeps until the stream has passed it. No query sees that row, but `EXPLAIN ANALYZE` of a bitmap scan
  counts its index entry, for any role. `DroppedMemberFinder` searches the ranges of OIDs for new ones. The parents with such an entry refuse, unless the previous reading saw all links of that relation.

| Option that failed | Why |
| --- | --- |
| The server's count of deleted `pg_inherits` rows | It lags by up to 10 s, names no parent, and needs `track_counts`. |
| Comparing each parent's count of dead entries | `ATTACH` itself removes older ones, so the count can stay equal. |
| Comparing the lists of relations | A table can be created, attached and dropped between two readings. |
| Refusing at any invisible entry | A partition that is being created has one. Its lock tells it apart. |
| Refusing every backlog of a partitioned table | It refuses queries without any DDL. |

**Tests.** `DdlPositionTest.snapshotWithABrieflyAttachedPartitionIsNotAnsweredWithoutIt`, `snapshotWithABriefChildIsNotAnsweredWithoutIt`,
`snapshotWithAMemberThatNoReadingSawIsNotAnsweredWithoutIt` and `linksThatAddNoRowsRefuseNoSnapshot`.

**Cost.** A source with partitions or children makes one more round trip per heartbeat if a transaction has ended, and about 15 after DDL that changes a link. The lag was not measured.
A new connection within the slot's horizon of a partition's drop, usually under a minute, makes that table refuse the earlier snapshots again.
