# Features of MySQL's binary log gave a Kafka source wrong rows

**Found by** an independent test of release 0.5.0 with Kafka 4.3.1 and Debezium 3.8.0. `NOBLOB` stored Debezium's placeholder, `PARTIAL_JSON` and statement format lost updates, and XA transactions were applied at `PREPARE`.

**Cause.** The placeholder counted only for PostgreSQL, and nothing showed the server's settings.

**Fix.** The placeholder counts for MySQL too. The manual's heartbeat writes the two global variables, and a wrong value fails all tables. Each transaction [waits for the next heartbeat](kafka63-absent-heartbeat.md).

**Wrong guess.** An `UPDATE` was expected to carry `PARTIAL_JSON`. Under that option Debezium drops every update, even of a table without JSON, so the heartbeat then inserts a row.

**No fix from the topics.** Each pair of databases below differs, and gives the same records.

| Database 1 | Database 2 | Records of both |
| --- | --- | --- |
| `UPDATE` in a session with `binlog_format = MIXED` or `PARTIAL_JSON` | `UPDATE` of a table outside Debezium's filters, or an empty replicated transaction | BEGIN, and END with a count of 0 |
| `XA PREPARE`, `XA ROLLBACK` | `XA PREPARE`, `XA COMMIT` | A whole transaction, and one GTID without a record |
| `XA COMMIT` of a transaction that was prepared before the snapshot | `FLUSH PRIVILEGES` | One GTID without a record |

Debezium's `handleQueryEvent` returns for DML and for each XA statement but `XA START`. Refusing those records would stop most servers at ordinary statements.

**Test.** `KafkaProofTest.mysqlStatementsAndRunsNeedProofs`, `kafka/mysql_binlog_features_alter_rows.py`, whose cases `statement_format`, `xa_rollback` and `xa_across_snapshot` still fail.
