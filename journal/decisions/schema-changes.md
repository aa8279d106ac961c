# Following schema changes on several shards

A trial on a logistics schema found wrong rows without an error: NULL after a default on a partitioned table, rows of a
partition that lived between two catalog readings, missing rows of inheritance children, and one shard's values after a
rename. Dropping a partition took its table offline. docs/postgres.md has today's behavior and the measurements.

## Learning of DDL

| Option | Verdict |
| --- | --- |
| Read the catalog every 0.5 s, as before | A snapshot up to 0.5 s after DDL on an idle table is wrong. |
| An event trigger that emits a logical message | Exact position and statement text. But it needs a superuser, leaves an object on every shard, and runs in each of the application's migrations. Sources without it would still need all the rules below, so it would be a second path. Not built. |
| Hash the catalog rows in each heartbeat | A scan of `pg_attribute` every 5 ms. Not built. |
| Let the server's plan cache detect it | Chosen. The heartbeat is a prepared statement with each table as a `regclass` constant, which takes no lock. After any invalidation the server parses it again, and its literal `'now'` changes. |

The statement text would prove that `ALTER ... TYPE bigint` had no `USING`. Without it, each rewrite reloads. A rewrite
blocks the table on the source too, so the aim became: what is online on the source is online in the mirror.

With `publish_via_partition_root`, the stream describes a partition before its first change, although the change names the
root. That reveals a partition which no reading saw, and its replica identity.

## What the shards know of each other

Each connector used to know only its own mapping, so none could tell that another shard had lost a column. The catalog now
has each source's *binding*: its column names and types, and the mirrored column that each fills. Equal bindings are stored
once. The gateway refuses a scan that a source of the snapshot does not fill.

| When the first shard drops a column | Verdict |
| --- | --- |
| Drop it, as before | In add, backfill, drop and rename, each shard's drop destroys all other shards' values. |
| Keep it until the last shard drops it | A sum silently covers only some shards, or `SELECT *` fails for the whole migration. |
| Hide it, and let the other shards keep filling it | Chosen |

A key or a type that stored rows cannot follow replaces the table by one with a new id, which needed no change to storage.
Keys of inheritance children can repeat, so such a table has a hidden key column with the child's OID.

## Removing a partition's rows

| Option | Verdict |
| --- | --- |
| A storage table per partition | Constant time, but each scan, checkpoint and index would follow the number of partitions. Not built. |
| Copy a second version of the table, and switch | Serves the dropped rows for the length of a load. |
| Query the mirror for the keys within the bound, and delete them | Built first, since the partition key is always part of the key. As one transaction it held the watermark for 2.8 s for a million rows, on 4 busy cores. It remains for lists and children. |
| Hide the range in the catalog, and delete its keys in small transactions | Chosen for ranges. The gateway adds the range to each scan's filter until the deletion is complete. |

A reading can be ahead of the stream, so the deletion runs again when the stream reaches it. The same query copies a
backfilled column into the one whose name it takes.

## Generated columns

Before version 18 the stream omits them. The mirror's own evaluator lacks functions such as `to_tsvector`, so the source
evaluates them, in one query for the changes up to the next heartbeat.

## What the seeded test found

- A table that was unlogged for a moment lost its binding, and with it the record that its shard had not renamed a column
  yet. The column then showed NULL for that shard.
- An unlogged inheritance child was taken for a rotated partition, and its rows were removed without an error.
- A shard that added a column after the others had renamed it got a column of its own, and each side showed NULL for the
  other's values. Former names now match.
- A shard that renamed a table and created another of its name in one step took the wrong mirrored table.
- A column that was added, written, dropped and added again between two readings had the same shape in the stream, so the
  first one's values stayed. This was first mistaken for a race, until the same seed failed again.
- After a crash between the catalog's write and the log's, a shard did not recognize a mirrored table that another had
  replaced meanwhile, and missed a rename.
- A name that a shard used only between two readings cannot be traced. Dropping `a`, adding `a` and renaming it to `b`
  looks like dropping `a` and adding `b`, and the checker accepts both.
