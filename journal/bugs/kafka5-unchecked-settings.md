# Debezium's default settings gave wrong rows

**Found by** an independent test of release 0.5.0 with Kafka 4.3.1 and Debezium 3.8.0. The defaults lost each `TRUNCATE`, turned the year 1 into 2001 and omitted columns. Another database's `TRUNCATE` emptied a table.

**Cause.** `source check` only warned, and MySQL's tables were identified without their database.

**Fix.** The source reads the connector's configuration from Kafka Connect at each run of Debezium. An unsafe one stops it, and the checkpoint then rules out every snapshot so far. MySQL's tables are tracked by database.

**Not chosen.** A probe table that the heartbeat writes. It needs DDL, privileges and an entry in each filter, and cannot show masks, select overrides or tolerated errors.

**Cost.** The URL needs `connect.url`, and the source stops while Kafka Connect cannot be read.

**Left.** Kafka Connect has no history, so [a setting that was corrected before the source read it](kafka33-corrected-setting.md) goes unnoticed, except that PostgreSQL's report shows a lost `TRUNCATE`.

**Test.** `KafkaProofTest.postgresSnapshotsAndRunsNeedProofs`, `KafkaProofTest.mysqlStatementsAndRunsNeedProofs`, `DebeziumSettingsTest`, `kafka/unchecked_settings_alter_rows.py`.
