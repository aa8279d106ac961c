# B5, B6: DDL at the wrong snapshot

An independent test of the PostgreSQL connector saw `BEGIN; INSERT INTO archive ...; DROP TABLE t_1; COMMIT` in part: 26 of 50
transactions with a second source that was 200 ms behind, and 59 of 80 with a synchronous standby
(tools/repro/postgres/ddl_tears_transaction.py). tools/repro/postgres/ddl_at_wrong_snapshot.py showed the manual's own limits: a drop
that was applied early, and four kinds of DDL that were applied late.

## Cause

The effect of DDL got the timestamp at which the connector noticed it. The connector knows only that DDL lies between two readings of
the catalog. Its detector, a prepared statement that the server parses again after an invalidation, was also no proof: the server sends
invalidations after the commit is visible, and none for a composite type, a publication's name or a table that enters a schema.

## Fix

- Never late: `LogWriter` calls `SchemaWatcher.guardBatch` before every batch, since any commit advances the watermark. That requires
  a reading which began after the batch's last timestamp and sees its transactions. One reading covers a whole backlog. The
  detector is gone, and the checksum leaves out temporary objects, which would otherwise cause a full reading at each heartbeat.
- Never early or torn: `AffectedTables` finds the tables that a reading changes, and their `validFromMicros` becomes the server's
  time after the reading, in the same edit of the catalog. A new empty partition, `VACUUM FULL` or a new enum value raises nothing.
- A batch can end inside a change, where no reading can be applied. The guard then only raises `validFromMicros`.
- A change of a relation that no reading saw raises it for the tables that can have included that relation.
- The log holds a connector's batch until it has the catalog's version, so that no gateway has the watermark without the limit.

## Options that failed

| Option | Why not |
| --- | --- |
| Put the checksum into the heartbeat | The commits between its snapshot and its WAL position precede it in the stream, unchecked. |
| Wait until every streamed commit is visible | Plain writes would wait for the synchronous standby, and for a second each if the mirror is that standby. An invisible commit keeps its locks, so `DdlLocks` tells DDL from writes, and only DDL waits. |
| Raise the limit for every difference | Creating tomorrow's partition would fail queries while any other source is down. |

## A stall that this uncovered

`exposeChanges` assumed that the first fragment of a transaction advances the watermark. It does not, so a fill in the middle of a
transaction waited for its own snapshot until the 20 s timeout, and then reloaded. Its test passed only when the leadership moved
during the stall. The builder now inserts an empty transaction before the open one, whose commit does advance the watermark.

## Tests

`DdlPositionTest` blocks the readings with a lock on a catalog table, and then reads the snapshots around each commit with `as_of_timestamp`.

## Cost

One checksum query per heartbeat, on the stream's thread; docs/postgres.md has the measurement. An altered table refuses older snapshots.
b6-transient-partition.md covers a table that is attached and detached again between two readings.
