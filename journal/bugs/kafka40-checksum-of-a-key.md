# KAFKA40: a checksum accepted a renumbered key

**Found by** an independent test of the fix of [KAFKA23](kafka23-valid-postgres-tables-fail.md). After `ALTER id TYPE bigint USING 3 - id`, the mirror kept each row's former key, without an error.

**Cause.** The heartbeat hashed the key with the altered column. For a key column, that shows only the set of keys.

**Fix.** After a change of a key column, the heartbeat has a checksum of each column, and all mirrored ones must be equal.

**Cost.** One hash for each value on both sides. For 50,000 rows of 10 integers on two busy cores, the heartbeat took 862 ms, and 111 ms for one column. A table fails if that exceeds Debezium's `database.query.timeout.ms`.

**Test.** `KafkaSourceTest.ddlWithoutRecordsFailsOnlyItsTables`, `kafka/checksum_accepts_renumbered_key.py`.

## KAFKA53: the comparison failed valid tables

An independent test found that it needed a checksum of each excluded, dropped or renamed column too. It now skips the first two kinds, and compares the third under its new name. `kafka/widened_key_fails_valid_table.py`.
