# KAFKA32: a Kafka source showed a commit that no replica had acknowledged

**Found by** reading, after the same bug of [direct sources](mysql-semi-synchronous-commit.md). The mirror had a row that MySQL's sessions did not see, and that a failover can lose.

**Cause.** MySQL sends the binary log to Debezium before it waits for a replica.

**Fix.** On a semi-synchronous server, the manual's heartbeat has `gtid_executed`, which gets a commit only after its acknowledgment. `AcknowledgmentReader` reads the heartbeat's topic ahead, until one includes the next transaction.

**Not chosen.** Waiting for two further heartbeats on every server needs no column, but stops sources whose heartbeat is rare, and a promoted replica's heartbeats would confirm a lost commit.

**Cost.** On such a server, each transaction waits for the next heartbeat. The history `mysql-1`, which no release has written, has one more field.

**Left.** A commit between the enabling of semi-synchronous replication and the next heartbeat is not held back, nor is any without the heartbeat's new column.

**Test.** `kafka/semi_synchronous_commit_is_visible.py`.
