# KAFKA35 (open in part): a MySQL session's settings change values without a record

**Found by** the fix of [KAFKA21](kafka21-mysql-table-copy.md). `kafka/mysql_session_settings_change_values.py` shows it.

**Cause.** A table copy converts each `TIMESTAMP` through the session's time zone, which merges the two instants of a repeated hour, and `old_alter_table` makes a copy of a statement that would run in place. The binary log has the zone, and Debezium's record does not. The script shows equal records for a harmless and a harmful run of one statement, so no rule on the records can accept one and refuse the other.

**Measured.** MySQL 8.4 in `Europe/Berlin`, on a table with both instants of a repeated hour. "New id" is another `table_id` in `information_schema.innodb_tables`.

| Clause | UTC | Berlin | UTC, `old_alter_table` | Berlin, `old_alter_table` |
| --- | --- | --- | --- | --- |
| `ADD`, `DROP` or `RENAME` of a column, `ADD INDEX`, a longer `varchar`, `SET DEFAULT`, `COMMENT` | | | New id | New id, shifted |
| `MODIFY ... NOT NULL`, `ENGINE = InnoDB` | New id | New id | New id | New id, shifted |
| `int` to `bigint`, `ADD CHECK` | New id | New id, shifted | New id | New id, shifted |
| `DISABLE KEYS`, `ADD INDEX ..., ALGORITHM = INPLACE` | | | | |

**Rejected: accepting only what is harmless under all settings.** That fails 11 of these 13 statements, including a new index and a comment, on every table with a `TIMESTAMP`. The remedy is a snapshot of the whole database, and all 11 keep every value in a session with the defaults in UTC.

**Rejected: InnoDB's table id in the heartbeat.** An unchanged id proves the first row harmless. But the next two rows get a new id whether or not a value has moved, so widening a column or adding `NOT NULL` would still fail in UTC. The heartbeat would also need the `PROCESS` privilege and a list of all tables.

**Fix for each statement that a heartbeat overlaps.** The heartbeat finds the sessions that hold a lock for DDL in the performance schema, and reports their `time_zone` and `old_alter_table`, and the server's `old_alter_table`.
DDL keeps that lock until its commit, so the heartbeats just before its record describe it. The rules of KAFKA21 then use those settings.
On three busy cores, a query every 10 ms saw 20 of 20 copies each of 2, 1,000 and 10,000 rows, of which the shortest took about 70 ms, and 5 of 5 of 100,000 rows.

**Cost.** That query took 2.8 ms beside 300 idle connections, and 4.6 ms during DDL. The heartbeat's user needs `SELECT` on the performance schema. Concurrent DDL counts with the settings of all its sessions. The history `mysql-1`, which no release has written, has one more field.

**Open.** A statement that starts and commits between two heartbeats, or on a server without the performance schema, as in the cases `zone` and `algorithm`.

**Not built.** A checksum of the `TIMESTAMP` columns would decide those too. The heartbeat would become a stored procedure that polls all tables' ids, and each rebuilt table would refuse queries until its scan has ended.

**Test.** `StatementEffectTest.oldAlterTableMakesACopy`, and the script's other cases.
