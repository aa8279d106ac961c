# Following PostgreSQL

docs/postgres.md has the measurements. The options below were compared by their failure cases; only the chosen ones were
built.

## Where the resume position is kept

The log numbers transactions, and PostgreSQL addresses them by LSN. A new leader needs the LSN of exactly the last saved
transaction, and the table mappings as of that transaction.

| Option | Problem |
| --- | --- |
| Resume from the slot's confirmed position | It is behind the log, and after a source crash further behind. Nothing says how many transactions to skip. |
| Store (LSN, sequence) pairs in the object store, and recount from the last | Loads add transactions that the WAL does not have, so the count is not deterministic |
| Save an opaque position with each log entry | 16 bytes per entry |

The third was chosen. The position is the LSN and the id of an immutable state object, written before the entry that names
it. The connector therefore resends nothing and repairs nothing: on any failure it starts a new session from the log.

## Joining a load to the stream

| Option | Problem |
| --- | --- |
| Copy in the slot's exported snapshot, then stream | One table's reload stops the source's watermark, and so every query in the cluster. The source retains WAL for the whole load. |
| Chunks in key order between stream markers | Resumable within a table. But an update without its unchanged TOAST values cannot be applied to a row that is not loaded yet, and deciding whether a key is loaded needs the source's collation. |
| One snapshot per table, with its changes spooled and filtered by transaction id | An interrupted table starts again |

The third was chosen. A commit reaches the WAL before other sessions see it, so a transaction could be neither in the spool
nor in the snapshot. The load therefore waits for all transactions that were running when spooling began.

Loads share the log with the stream through one fair lock. Taking it per source transaction would let each waiting copy
thread run between two transactions, so the stream holds it from one heartbeat to the next.

Restarting a table is the weak point: the load of a multi-terabyte table must not meet a change of leader.

## DDL

pgoutput sends no DDL. The connector compares catalog readings, and reloads whenever it cannot prove that stored rows are
still right. The catalog cannot tell `ALTER COLUMN ... TYPE bigint` from the same with `USING x * 100`: both rewrite the table
and change one `pg_attribute` row. So that common widening reloads.

The stream can be behind the catalog, so a mapping keeps its last 16 column layouts and matches each Relation message
against them. An unknown or ambiguous layout reloads.

The first version read `pg_publication_tables` and `pg_partition_tree`. Both lock user tables, so a long `ALTER TABLE` would
have stalled the whole source, and the twice-a-second poll could have deadlocked with a migration. The queries now read only
catalog rows, and a test compares their result with the view's.

## DDL that is undone

Comparing two catalog readings missed DDL that was reverted between them, which one transaction can do at any time. Eight
cases in `SchemaChangeTest` return wrong rows with 0.1.0: `SET UNLOGGED` and back (with and without a TOAST table),
`SET SCHEMA` out of a published schema, `DETACH PARTITION`, a renamed enum value, another replica identity, a dropped primary
key, and, without any undoing, a new attribute of a composite type.

| Option | Verdict |
| --- | --- |
| Reload whenever `pg_class.xmin` changes | Every `GRANT`, `TRUNCATE` and `VACUUM FULL` would reload. |
| An event trigger that logs DDL | Needs a superuser and changes the source. |
| Look for old tuples in the new file | Locks the user's table. |
| Record the identity of the catalog row that each such DDL replaces | Chosen. The replica identity comes from the Relation message. |

A table without a TOAST table has no such row for `SET LOGGED`. Its `TRUNCATE` is recognized by consecutive file numbers,
and its `VACUUM FULL` reloads it, unless the publication names it, which forbids `SET UNLOGGED`.

## A wrong guess

`load_connections` was expected to speed up loads. On 3 cores that also ran PostgreSQL, two connections gave 0.66 M rows/s and
one gave 0.67 to 0.71 M. Whether more help with free cores has not been measured.
