# KAFKA44: a change of the owner and an undone rename were taken for each other

**Found by** reading the fix of [KAFKA28](kafka28-ddl-between-heartbeats.md). A table whose owner changed and changed back between two heartbeats failed. One that left its schema, was updated, returned and got another owner kept its old values.

**Cause.** Both statements update the table's row type, and the source told them apart only by the final owner.

**Fix.** The heartbeat hashes a table whose row type has changed, if it has its former owner or that row has two dead index entries, as two renames leave. The checksums then decide.

**Open: KAFKA75.** The first heartbeat of a connection does not know the former owner. So a restored owner still fails a table if Debezium restarts in between: the case `stopped_connector`.

**Test.** `KafkaSourceTest.valuesAreExactAndOneTableHasShardsOfEachKind`, which hashes each type, and `kafka/owner_change_looks_like_rename.py`.
