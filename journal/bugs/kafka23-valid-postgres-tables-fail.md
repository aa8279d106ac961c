# KAFKA23: a Kafka source failed PostgreSQL tables that need no repair

**Found by** an independent test of the fixes of Kafka sources: `tools/repro/kafka/postgres_valid_tables_fail.py`.

**A stored generated column** beside a column of its type failed the table at its first change, as in 0.5.0. The snapshot has the column and the stream does not, so `ColumnReuse` suspected a drop.
It now ignores a column that the latest report still has; `ReportComparison` checks the numbers of those. Test: `KafkaSourceTest.ambiguousRecordsFailOnlyTheirTables`.

**An empty partition** that was created, reported as unpublished and then attached failed its root, which worked in 0.5.0. An unpublished table counted as one with unknown rows.
The heartbeat's `filled` decides now, since it [covers a missing heartbeat](kafka26-new-table-lacks-rows.md). Test: `KafkaSourceTest.ddlWithoutRecordsFailsOnlyItsTables`.

## `integer` to `bigint`

Release 0.5.0 promised that this is online, and the fix of M11 made it need a new snapshot. Take two databases with the row `(1, 1)`, and run `ALTER a TYPE bigint` in one, and the same with `USING a * 100` in the other.
Neither sends a record. Both get a new file and a new row in `pg_attribute`, and the catalog keeps no expression, so the reports agree too. Accepting the first accepts the second, which was [M11](m11-kafka-rewrites.md).

**Fix.** The heartbeat sums a hash of the key and the value of each altered integer column, and `ColumnChecksums` runs the same expression on the mirrored rows. Updates lack their old values, so it does that just before the first transaction on the table that the heartbeat's sum lacks.

**Wrong guess.** This entry said that a connector cannot read the mirrored rows. `MirrorReader` does. **Not chosen:** an event trigger that sends the statement needs a superuser, and an object in the user's database.

**Cost.** One scan of the table on each side, during which the source stands still. As read, the table still fails if that reading fails, if the source reconnects just then, if a key's text differs between the two, or if two concurrent commits became visible in another order than they were logged.

**Test.** `KafkaSourceTest.ddlWithoutRecordsFailsOnlyItsTables`, `kafka/postgres_valid_tables_fail.py`, `kafka/row_counts_refuse_valid_tables.py`.
