# KAFKA41: the test for `SET LOGGED` failed valid tables

**Found by** an independent test of the fix of [KAFKA28](kafka28-ddl-between-heartbeats.md). A table failed after an update of all rows and a `CLUSTER` in one transaction, and after a rewrite for a column that the next transaction altered again.
A root also failed after `TRUNCATE` or `VACUUM FULL`, if Debezium's role had no grant on a later partition.

**Cause.** Those rewrites also leave the oldest row with the rewrite's `xmin`. The heartbeat read that from each partition under its own name.

**Fix.** It reads `xmin` through the root. If that suggests `SET LOGGED`, the [checksums of all columns](kafka40-checksum-of-a-key.md) decide.

**Test.** `KafkaSourceTest.ddlWithoutRecordsFailsOnlyItsTables`, `kafka/unlogged_check_fails_valid_tables.py`.
