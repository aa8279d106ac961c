# Leads from the independent tests of the fixes after 0.5.0

None has a script. "Read" means that the case comes from reading the code, and "seen" that it showed at least once.

| Area | Lead | Evidence |
| --- | --- | --- |
| Queries | With every node's S3 stalled, concurrent queries failed with `53200` more often than in 0.5.0. [A likely cause is fixed](bugs/hang16-cancelled-query-fails-its-role.md), but the case was not repeated. | Seen |
| Sources | An idle slot's `catalog_xmin` can lag. During an upgrade, the two releases rank a cut-off node differently, so a source's leader may alternate. | Read |
| Queries | While a directory store's mount hangs on one node, fragments leave that node, but its threads stay in their file calls: an `open` keeps its slot, no read can be cancelled, and its own streaming queries wait. | Read |
| Snapshots | After `DROP SNAPSHOT`, nodes log that the snapshot is damaged because its definitions are missing. A collector probably reads it with an older catalog, and retries. | Seen |
| Clocks | After a node whose clock was 20 s slow had restarted, a healthy gateway briefly refused queries because a source's clock was 20 s ahead. | Seen |
| Clocks | A fast leader's cluster clock can be 1.5 s ahead, and a sender's margin is 0.5 s. A timestamp 5 to 6 s ahead can then share a batch with valid transactions, and delay or fail them. | Read |
| Clients | A password of only U+00AD, which SASLprep removes, fails with an internal error. | Seen |
| Clients | `pg_cursors`, `pg_prepared_statements` and `information_schema.column_privileges` fail with `42P01`. | Seen |
| Files | A Parquet export prints a library's warning per `numeric` column of up to 9 digits, and a load prints one per empty row group. | Seen |
| Snapshots | A snapshot is partial for a table that was intact at its timestamp, but was reloaded just afterwards. | Seen |
| Operations | A node that reaches neither the object store nor a majority refuses logins, and `/health/warm` stays 200. | Read |
| Queries | A restart for a query's cost class counts as a preemption, which delays its claim on memory by 3 s. | Read |
| Kafka | `ALTER ... USING`, a `DELETE` of all rows and `VACUUM FULL` between two heartbeats open the snapshots between the first two with the old values. | Read |
| Kafka | After a rename in two steps and a new snapshot, a column that was dropped on the mirror can return under another's name. | Read |
| Kafka | A series of new partitions, one every 0.3 s, delayed a query of their root until it ended. | Seen |
| Upgrade | The new snapshot of a Kafka source of MySQL with column names over 63 bytes dropped the views that read them. Such a table in `excluded_tables` left an error whose remedy SQL truncates. | Seen |
| Restarts | A restore under a fast clock is not recognized if a `chown` follows the clock's correction. A node does not start while a directory store's disk is full, and its message names no path. | Read, seen |
| Backups | A read from a directory syncs that directory if the file has two links, which fails on a file system without that call. | Read |
| Tests | After a refusal, `mixed_release_history.py` recovers on a node of the earlier release, so it no longer runs an upgraded node's recovery in that state. | Read |
