# The upgrade of a Kafka source kept MySQL's former heartbeat

**Found by** an independent test of the upgrade steps of release 0.6.0. After them, `source check` passed without a warning. `SET GLOBAL binlog_format = STATEMENT` and an `UPDATE` then left old rows in the mirror, with no error.

**Cause.** In 0.5.0, any updated table was a heartbeat. The guards of 0.6.0 read the columns of the manual's heartbeat, and do nothing without them. The changelog named only Debezium's settings,
and `operator/upgrade_with_all_source_kinds.py` has the new heartbeat from its start.

**Fix.** `source check` and `CREATE SOURCE` warn if no topic of MySQL ends with a record that has those columns, and the changelog has the step. With the manual's heartbeat, in a new or an altered table, the same statements stop the source with an error.

The source itself [requires that heartbeat](kafka63-absent-heartbeat.md). The check only warns, because the heartbeat need not have written its first row yet.

**Test.** `kafka/check_accepts_former_mysql_heartbeat.py`.
