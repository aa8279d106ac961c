# KAFKA34 (open in part): a setting that the source never reads

**Found by** the fix of [KAFKA33](kafka33-corrected-setting.md). With the nodes stopped, a snapshot was taken under a select override, which was then removed. The source loaded one of two rows.

**Cause.** A table with one row and no override gives the same records and notifications, and Kafka Connect's REST interface has no history.

**Fix for PostgreSQL.** The heartbeat that ends a snapshot counts each table on which Debezium's connections hold a lock, and `CountVerifier` compares that with the records. The locks spare the published tables that Debezium's filters omit.

**Cost.** One more scan of each table before Debezium starts to stream.

**No fix needed.** A mask or a truncation of a column replaces the type in its schema, so the source already leaves that column out. That was run with both.

**Open.** `kafka/corrected_setting_hides_unsafe_snapshot.py --case unseen_mysql`. MySQL's heartbeat does not know that a snapshot has ended. In both databases, a transform or an override that keeps the row count is missed too, as is a setting of a run without a snapshot.

| Option | Why not |
| --- | --- |
| Refuse each snapshot that a restart of Debezium has followed | That includes `CREATE SOURCE` on most existing topics, and MySQL's remedy whenever the nodes are late. |
| Read Kafka Connect's configuration topic | A standalone worker has none, compaction removes the earlier settings, and it has every connector's passwords. |
| Hash each value of the snapshot | At [17 µs for a row of ten integers](kafka40-checksum-of-a-key.md), it stops Debezium for half an hour after 100 million rows. |

**Test.** The cases `unseen` and `unseen_parallel` of that script.
