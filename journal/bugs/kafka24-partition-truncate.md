# KAFKA24: a root's `TRUNCATE` hid a later `TRUNCATE` of its partition

**Found by** an independent test of the fix of [M11](m11-kafka-rewrites.md). Release 0.5.0 has it too.

**Showed.** With `publish_via_partition_root`, `TRUNCATE root; INSERT ...; TRUNCATE partition` between two reports left the inserted rows in the mirror. So did the `TRUNCATE` of a partition that no report had shown yet.

**Cause.** `ReportComparison` accepted every new file if the root had a `TRUNCATE` record since the last report, and did not examine a new partition's file.

| Option | Result |
| --- | --- |
| Require the partition's `pg_class.xmin` to be the root's transaction | It misses the reported case: PostgreSQL truncates a file of the same subtransaction in place, without a change of the catalog. It also refuses a `TRUNCATE` after a savepoint. |
| Fail a root that gets rows in the transaction of its `TRUNCATE` | Not built. That is the usual way to replace a table's rows. |
| Statistics, or the partition's size | Not built. Statistics arrive late, and later inserts hide the size. |
| The heartbeat counts the root's rows | Chosen. `CountVerifier` compares the count with the inserts and deletes that the count's snapshot has. |

**Cost.** One `count(*)` of the rows that were inserted since the `TRUNCATE`, which Debezium is about to send.

**A fault of the first fix.** Without a count, the first option decided. That happened if the table stayed locked for 500 ms, or if the source reconnected between the `TRUNCATE` and its report.
The heartbeat now keeps a locked table in its large object and tries again, while queries avoid that table. The [running count](kafka28-ddl-between-heartbeats.md) survives a reconnection.

**Test.** `KafkaSourceTest.ddlWithoutRecordsFailsOnlyItsTables`, `kafka/partition_truncate_follows_root_truncate.py`.
