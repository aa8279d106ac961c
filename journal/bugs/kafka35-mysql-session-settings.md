# KAFKA35 (open): a MySQL session's settings change values without a record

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

**Not tried.** A checksum of the `TIMESTAMP` columns after a new id would decide every case, as PostgreSQL's heartbeat does for integers. MySQL's heartbeat would have to become a stored procedure, and to tie its scan to a GTID set.
The heartbeat could also report a server-wide `old_alter_table`, which has the same effect today.
