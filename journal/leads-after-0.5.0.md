# Leads from the independent tests of the fixes after 0.5.0

None has a script. "Read" means that the case comes from reading the code, and "seen" that it showed at least once.

| Area | Lead | Evidence |
| --- | --- | --- |
| Queries | With every node's S3 stalled, concurrent queries failed with `53200` more often than in 0.5.0. [A likely cause is fixed](bugs/hang16-cancelled-query-fails-its-role.md), but the case was not repeated. | Seen |
| Sources | An idle slot's `catalog_xmin` can lag. During an upgrade, the two releases rank a cut-off node differently, so a source's leader may alternate. | Read |
| Queries | While a directory store's mount hangs on one node, fragments leave that node, but its threads stay in their file calls: an `open` keeps its slot, no read can be cancelled, and its own streaming queries wait. | Read |
| Clocks | After a node whose clock was 20 s slow had restarted, a healthy gateway briefly refused queries because a source's clock was 20 s ahead. | Seen |
| Clocks | A fast leader's cluster clock can be 1.5 s ahead, and a sender's margin is 0.5 s. A timestamp 5 to 6 s ahead can then share a batch with valid transactions, and delay or fail them. | Read |
| Clients | `pg_cursors`, `pg_prepared_statements` and `information_schema.column_privileges` fail with `42P01`. | Seen |
| Operations | A node that reaches neither the object store nor a majority refuses logins, and `/health/warm` stays 200. | Read |
| Queries | A restart for a query's cost class counts as a preemption, which delays its claim on memory by 3 s. | Read |
| Kafka | A series of new partitions, one every 0.3 s, delayed a query of their root until it ended. | Seen |
| Restarts | A restore under a fast clock is not recognized if a `chown` follows the clock's correction. A node does not start while a directory store's disk is full. | Read, seen |
| Backups | A read from a directory syncs that directory if the file has two links, which fails on a file system without that call. | Read |
| Tests | After a refusal, `mixed_release_history.py` recovers on a node of the earlier release, so it no longer runs an upgraded node's recovery in that state. | Read |
| Clients | After the cluster rejects a transaction, `ingest` adds no closing heartbeat, so the last saved transaction stays invisible until the next one. | Seen |
| Clients | A change log's date `010203` is read as 2001-02-03. A `key` on an insert, and a `row` on a delete or a commit, are ignored. | Seen |
| Operations | The manual has no procedure for changing the certificate authority. Two rolling restarts with both authorities in `ca.crt` work. | Seen |
| Queries | On busy cores, an outer join whose condition has an uncorrelated subquery with a side effect exceeded 10 s on 300,000 rows, and 40 concurrent `CREATE SNAPSHOT` exceeded 15 s. | Seen |
| Sources | With `simulation.logPressure`, seed 121 fails: in a cluster of two nodes, a new source saves nothing while one of them cannot reach the object store. | Simulated |
| Kafka | After a cut-over of gh-ost and a new snapshot, the table had lost its grant. `CHANGE secret s2; CHANGE pub secret`, with `secret` excluded, also dropped `pub`. After an unread rename, `SELECT *` had another order than MySQL. A `MODIFY` that spelled a column in another case stopped Debezium. | Seen |
| Kafka | After a read rotation of MySQL tables with a new one, the former archive fails until a second snapshot, if the tables differ in readers or excluded columns. | Seen |
| Kafka | A session that finds no snapshot to load, right after an interrupted load, drops a column that this load had renamed. | Read |
| Kafka | One of four statements stopped Debezium: an `ALTER TABLE` under `ANSI_QUOTES`, `/*!80400MODIFY`, `/*!080400 ...`, or `/*!80400 DROP TABLE t */` with a new `CREATE TABLE t`. | Seen |
| Tests | `ResourceGroupTest.preemptedQueryDoesNotRepeatASignal` needs a preemption within 2 s. | Read |
| Rights | After a lost log, MySQL's `CREATE_TIME` hides a rebuild within the same second. | Read |
| Clients | An HTTP client that kept pipelining during a long query got a connection reset in a response of 3 MB. | Seen |
| Queries | A recursive `WITH` below a `LIMIT`, and the condition of an unneeded `LEFT JOIN`, run side effects that PostgreSQL does not. | Seen |
| Upgrade | With TLS and S3 at a load average of 130, one of 518 queries exceeded 15 s, 22 s after a node's upgrade. No logs were kept. | Seen |
| Sources | After `FINISH FORCE` has restored a dropped column, a view that followed its backfill fails, and its index is gone. | Read |
| Clients | `SET livemirror.max_staleness` and a misspelled hint are accepted, and set no limit. `SUBSCRIBE` over HTTP gave no answer in 8 s, instead of a refusal. | Seen |
| Queries | Comparing a date after the year 294276 with a timestamp fails with `22008`. An unreferenced `WITH` query needs its column privileges. PostgreSQL answers both. | Seen |
| Sources | `CREATE SOURCE` refuses a column `_source` without naming its table. 46 cascades on MySQL 9.6 counted one anomaly, with equal rows. | Seen |
| Sources | For a direct PostgreSQL source, `FollowedTables.getSourceTablesByOid` can return the unpublished mapping of a renamed table's former name, as in [KAFKA76](bugs/kafka76-former-name-replaces-table.md). Its callers then compare with an outdated definition. | Read |
| Kafka | After an unread rename of a MySQL table to the name of an unpublished mirrored table, with a new table under its own name, the snapshot matches both by name. | Read |
| Kafka | Two similar MySQL tables with different readers need a second snapshot if neither keeps a sampled row, as for counters or emptied queues. Three can fail in turns, because a failed table has no rows to compare. | Seen, read |
| Sources | MySQL may reuse a generation expression that it parsed under `NO_BACKSLASH_ESCAPES` for a later in-place `ALTER`. A prepared `ALTER` with a string that ends in a backslash can have other tokens under the logged mode. | Read |
| Clients | After an invalid `begin` line, `ingest` adds its closing heartbeat even if the rejected transaction has the same timestamp. | Read |
| Storage | With a checkpoint each second, a replica logged one as missing although nothing was damaged. A lagging replica may read a superseded manifest in `CheckpointCoordinator.finishRead`. | Seen, read |
| Restarts | A node that starts during an outage of S3 exits, until its service manager starts it again. | Seen |
| Recovery | After a put-back, a PostgreSQL connector's state was missing, and MySQL tables needed `RELOAD TABLE` although the binary log was complete. `deleteStatesBefore` follows the log, not the checkpoint. A view fails until it is replaced if a backfill lies between a backup and `RESUME`. | Seen, read |
