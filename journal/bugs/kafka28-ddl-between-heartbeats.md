# KAFKA28: a sequence of DDL between two heartbeats left no evidence

**Found by** `kafka/random_postgres_ddl_history.py`, whose first version left old rows after `TRUNCATE` of a partition and a `VACUUM FULL`, and by reading. `kafka/ddl_between_heartbeats_is_missed.py` has the cases.
The interval is milliseconds while Debezium runs, and its whole outage otherwise.

| Sequence | A harmless one with the same records |
| --- | --- |
| With `publish_via_partition_root`: `TRUNCATE` a partition, then `CLUSTER` or `VACUUM FULL` it | Only the rewrite |
| There too: create a partition, insert into it, and drop it | Insert those rows into another partition |
| There too: create a partition, insert into it, and truncate it, in one subtransaction | The same without `TRUNCATE` |
| Create and fill a table in an unpublished schema, then move it into a published one | The same without rows |
| Rename or move a table, change its rows, and undo the rename | The same rows of another table |
| `SET UNLOGGED`, change rows, and `SET LOGGED` | Two `VACUUM FULL` |

The last two were found by reading during the fix.

**Cause.** The source compared only two states of the catalog.

**Fix.** `RowCounter` keeps each table's row count: the snapshot's, plus inserts, less deletes. It is in the checkpoint, and a new session reads the changes after that checkpoint again.
The heartbeat counts a table when such DDL is possible, and `CountVerifier` compares the two.

| Sequence | What tells the heartbeat |
| --- | --- |
| A new table, or a new partition or file under a root of at most `max_counted_pages` | The report |
| Two new files, at any size | The dead entries of its row in `pg_class_oid_index` |
| A partition that no report had was dropped | The dead entries of its parent in `pg_inherits_parent_index`. Above the limit, the table fails without a count. |
| An undone rename or move | The `xmin` of the table's row type. [Checksums decide](kafka44-owner-or-rename.md). |
| Updates of an unlogged table, which keep the count | Its oldest row has the `xmin` of the rewrite, which `VACUUM FULL` and `CLUSTER` never give it |

The slot's `catalog_xmin` keeps those dead entries, and `pg_stat_get_xact_tuples_returned` counts them in the heartbeat's own scan, without a privilege. A running `CREATE` has an invisible entry too, so a lock on the parent postpones that test.
Queries avoid the table's snapshots up to the count. `SnapshotRefusals` undoes that if the counts are equal; otherwise each new partition would end the table's named snapshots.

**Not chosen.** The cumulative statistics, which arrive seconds late. The OID counter, which temporary tables and TOAST values advance too.

**Cost.** The counts, during which Debezium sends nothing. One map update for each insert and delete. The history `postgres-1` and the heartbeat, which no release has written, have changed.

**Test.** `KafkaSourceTest.ddlWithoutRecordsFailsOnlyItsTables`, `RowCounterTest`, `kafka/ddl_between_heartbeats_is_missed.py`, and for harmless DDL under writers `kafka/row_counts_refuse_valid_tables.py`.

## Open: KAFKA31, a new partition of a large table is truncated in place

`kafka/new_partition_of_large_table_is_truncated.py`. PostgreSQL truncates a file of the same subtransaction without any change of the catalog, so only a count of the whole root shows it, and that works up to `max_counted_pages`.
Without the limit, each daily partition would read the whole table, while the next `CREATE TABLE ... PARTITION OF` waits for that lock and the application waits behind it.
A count of the new partition alone proves nothing, because a record does not name its partition.

**A reverted attempt**, the commit "Compare a new partition's count with the mirror's rows in its bounds". The heartbeat sent the new partition's count and `pg_get_partition_constraintdef`, and the table failed if the mirror had more rows within that constraint.

| Case, one run each | Result |
| --- | --- |
| A truncated range partition | Refused, as it should be |
| A truncated hash partition, whose constraint calls `satisfies_hash_partition` | Still wrong |
| Harmless range partitions on an integer and on a text with an ICU collation; `kafka/row_counts_refuse_valid_tables.py --case large` | Equal |

It is incomplete, and each new partition of a large table would stop the source for a scan of the mirror, whose duration was not measured.
By reading, it can also fail a valid table: the mirror is read before the first transaction that the count lacks, so it can lack a later logged delete that the count has.

As read, a role without `SELECT` also gets no count of a new table or partition, and a partition's drop is missed if other DDL locks the parent until the dead entry is removed.
