# KAFKA63: a MySQL source advanced without evidence of `binlog_format`

**Found by** an independent test of the [upgrade steps](save70-former-mysql-heartbeat.md), for a source without the manual's heartbeat. The script for it found two more cases.

**Showed.** After `SET GLOBAL binlog_format = STATEMENT`, an `UPDATE` left the old row in the mirror, with no error. Sessions from before the change keep `ROW`, and their commits advanced the watermark.

**Cause.** The source examined a heartbeat if one arrived, and required none.

| Case | Fix |
| --- | --- |
| The database has no such heartbeat, as under 0.5.0 | A snapshot without a table that has the column `livemirror_binlog` is rejected. |
| The heartbeat has stopped | Each transaction waits until a heartbeat in or after it is the first unapplied record of its partition. A wrong setting thus stops the source before the watermark passes the previous heartbeat. A heartbeat that returns ends the wait. |
| The heartbeat opens new sessions, so Debezium drops it too, and the setting is restored later | Each update of the heartbeat's row must start from the previous one's values, now also within one run of Debezium. |

**Rejected.** A timeout after the last heartbeat: queries would be wrong until it expires. A new snapshot after each pause of the heartbeat: each restart of MySQL has one.

**Cost.** The heartbeat is required, and a transaction's lag grows by up to its interval, as for PostgreSQL. Each transaction takes one more pass over the partitions' first records.

**Left.** A setting that is changed and restored while no heartbeat runs gives the same records as [a session with its own format](kafka7-binlog-features.md).

**Test.** `kafka/global_binlog_format_is_missed.py`, whose three cases were wrong before the fix.
