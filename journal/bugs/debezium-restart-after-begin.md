# Debezium skips or renumbers changes when it restarts inside a transaction

**Found by** investigating one failure of `KafkaRandomTest`: after a kill of Kafka Connect, no topic had change 3,814 of a transaction of 30,000 rows.

**Cause.** The connector assumed that a change keeps its `total_order` across restarts. The source of Debezium 3.8.0 (`WalPositionLocator`, `TransactionMonitor`,
`BinlogOffsetContext`) has several offsets from which it does not. In most, the topics stay consistent with their END records.

| Stored offset | What the next run does | Mirror before the fix | Now |
| --- | --- | --- | --- |
| PostgreSQL's BEGIN, whose `lsn_proc` is the previous commit's end. A later change of the transaction has that LSN. | Skips up to that change, and numbers the rest from 1; END can count 0 | Had row 3 of 1 to 3, or no row | Stops |
| The delete of a key update, on both databases | Skips the create | Lacked the row, or kept the old one | Stops |
| Inside a PostgreSQL transaction, with a slot behind a concurrent commit | Repeats that commit's BEGIN, which resets the counter; numbers the rest from 1 | Not run | Adds the shift |
| The first table of a PostgreSQL `TRUNCATE` (read, not run) | Skips the other tables | | Stops |
| A heartbeat after a MySQL row event (read, not run) | Repeats its rows with new numbers | | Stops |
| A heartbeat between PostgreSQL's COMMIT and END (read, not run) | Sends no END | | Stops |

**Fix.** `RestartAuditor` reads an interrupted transaction's records again, and requires each later run's first change to continue the earlier runs: the same number for
the same change, a predecessor that ends its log record, or for change 1 the LSN of the BEGIN. It runs if a transaction has two BEGINs, no END, or a change of a run that started after its BEGIN.
END and logical messages have no run's id. After a pause of 50 ms before one, a later row must show that the run has continued, or the heartbeats that Debezium did not reconnect. The remedy is a new snapshot.

**Two faults of the first fix.** It required a run's id on logical messages, which have none. And after a kill under concurrent writers, the transaction topic was hundreds of transactions
ahead of the lost rows; each was audited for seconds, so the source stood still for over 150 s. A run is now audited only until one of its rows belongs to an applied transaction.

**Not chosen.**

- Refusing every interrupted transaction: on a busy database, nearly each restart would need a snapshot.
- Comparing every transaction's change 1 with its BEGIN, the first design: they differ whenever `table.include.list` omits a published table, and it misses the other five cases.
- Comparing repeated changes as they are dropped: the new run's records can be behind the old run's in a partition, and arrive after the transaction is applied.
- Requiring a setting: exactly-once delivery stores the same offsets.

**Assumption.** A record of the new run reaches its partition within 1 s of the others.

**Tests.** `KafkaRestartTest` fails the task at a chosen record with `max.request.size`, for the first three cases and two correct resumptions. `KafkaRandomTest` can meet a real
loss by Debezium, which no reader can repair. It takes a new snapshot only if an independent check of the topics confirms the damage, and still compares every answer.
