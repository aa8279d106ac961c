# KAFKA64: tables with equal columns exchanged their names before a new snapshot

**Found by** the fix of [KAFKA50](kafka50-table-takes-a-granted-name.md), which left this case.

**Showed.** While Debezium was stopped, MySQL exchanged a granted table with a confidential one, or PostgreSQL rotated three tables. After the new snapshot, the grantee read the confidential rows.

**Cause.** The snapshot skips those statements, and only a difference in the tables' names or columns counted as evidence.

**Fix.** In PostgreSQL, [the OIDs show it](kafka71-archived-table-keeps-grants.md). For MySQL, `ExchangeDetector` examines each pair of tables with equal columns of which one has further readers.
That one fails until a second snapshot, unless either table's snapshot resembles its own mirrored rows at least as much as the other's. It compares the first 1,000 rows by key, and then the row counts.
The table's saved problem names its snapshot, so an interrupted load keeps it.

**Wrong guess.** The first version found no exchange in MySQL. The old session reached the new run's first heartbeat before it noticed the snapshot, and failed all tables for that gap, which discards their rows.
The source now sees the gap [before the first transaction after it](kafka63-absent-heartbeat.md), and keeps the rows if a snapshot can explain it.

| Not built | Why |
| --- | --- |
| Fail each such pair, as after [a lost log](access39-lost-log-hides-renames.md) | It would need two snapshots each time. |
| A count of renames in the heartbeat | The performance schema's statement counters restart with the server, and do not name the tables. |
| InnoDB's table ids in the heartbeat | It would read the whole dictionary every 10 ms, with the privilege `PROCESS`. |

**Cost.** Two queries on each such table before a load. A second snapshot if [all sampled rows](kafka80-sample-in-another-order.md) of both tables have changed.

**Left.** An exchange in MySQL is still missed if both tables have failed before, so that the mirror has no rows, or if they have equal row counts and differ only beyond the sample. `kafka/exchanged_tables_keep_grants.py --case mysql_unsampled` shows the latter.

**Test.** `kafka/exchanged_tables_keep_grants.py --case mysql --case postgres`. Before the fix, all five exchanges in MySQL and the rotation leaked.
