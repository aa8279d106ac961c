# One runtime for all connectors

## Problem

The connector interface ended at `SourceFollower`, so loads, spools, retries, status and the reconciliation of schemas were in the 16,600 lines
of the PostgreSQL connector. MySQL and Kafka need all of them, and one table must merge shards of all three kinds.

## Decision

`connector-runtime` has 9,100 lines, and `connector-postgres` keeps 8,500. That is far from the 3,000 that we aimed at for a connector: what stays
makes up for what pgoutput omits (DDL, generated columns, partitions), or serves earlier releases. `MemoryConnector`, a test's database with one fixed
table, needs 510 lines for parallel and chunked loads, restarts and `RELOAD`. [The manual](../../docs/internals/connectors.md) has the interfaces.

| Question | Chosen | Not chosen, and not built |
| --- | --- | --- |
| Who drives the stream? | The connector calls `FollowedTables` and `ChangeApplier`. | A runtime that pulls events allocates one per change, and PostgreSQL must look ahead to batch its queries. |
| What does a spool hold? | The connector's bytes and their decoder | Decoded rows: most are discarded, because the snapshot includes them. |
| Positions of any length | A 64-bit offset, relative to a `SourceCheckpoint` in the stored state | Bytes in each log entry need new log and snapshot formats, and repeat a GTID set 100 times a second. |
| How are positions ordered? | By that offset | A comparator: GTID sets have only a partial order, and the runtime only asks whether the stream has passed a snapshot. |
| Table descriptions | `PublishedTable` as it is stored, so every release's states open unchanged | A neutral record needs a new state version, and both writers during an upgrade. A connector leaves `fileNodes`, `versions` and `hierarchy` empty instead. |

Designing the second connector found one hidden assumption: a session's error ended only when the offset grew, which it never does on an idle
database whose heartbeats write nothing. A saved watermark now counts too.

## Not done: fast loads of many small tables

1,000 tables of 10 rows took 111 s. With a load's two connections reused for the next table, `tools/repro/postgres/small_tables_load_slowly.py` took 83 s
against its limit of 60 s. That was one run on four busy cores without the optimizing compiler, so the gain is unknown. Each table still waits for a heartbeat
and writes the whole `MappingState`, which is quadratic; neither was profiled. One commit should complete several loads.

## Not done: the merged schema as a pure function

`PublicationReconciler` still edits the catalog step by step. A function of each source's records would replace 13 classes, but needs facts that no
catalog has yet, and the present code must stay while a cluster can be at feature level 2. The design:

1. Each source records a lineage per table and column: its id, its names in order, and its successor. `ColumnCopyFinder`, `ColumnHistory` and the enum
   rules write their results there. Each step has the catalog version at which it was read, because the manual promises that the first shard to migrate decides.
2. The operator's overrides are records too: aliases, exclusions, reference sources, and each `RELOAD TABLE` that confirms or splits a match.
3. One function derives visible names, types, view targets and grants. Views bind to source ids and follow successors; column grants never do.
4. Which stored column a source fills stays a record, because saved rows depend on it. `ColumnMatcher` therefore remains, and only `updateVisibleColumns`,
   the lineages, `ViewRetargeter` and the two grant classes go.
5. An upgrade seeds each lineage from the current bindings. Run both implementations under `ColumnLineageTest`, `NameMatchingTest` and `LabelLineageTest`,
   which already try random orders of the shards, before switching.

## What MySQL and Kafka still need

| Need | Design |
| --- | --- |
| MySQL's offset | The checkpoint has a GTID set, a server UUID and a base offset; the offset adds the transactions since. A new UUID or a gap writes a checkpoint. |
| MySQL's snapshots | `beginSnapshot` returns the GTID set read before it, and each split reader raises `getSnapshotOffset`. A snapshot can have more than that set, so replay needs upserts that count no anomaly. |
| DDL in the stream | The catalog is edited before the batch is saved. A session that resumes before that DDL must not pass the older definitions to `reconcileTables`, which would undo it. Record the offset of each edit in the binding, and skip earlier ones. |
| Ids of tables and columns | Neither has any. The connector numbers them, from 16,384 for tables, and carries the numbers through the renames that it parses. |
| Kafka's offset | That of the transaction topic. The checkpoint has a lower bound for each other partition, refreshed every few seconds; that write should leave the lock first. |
| Kafka's loads | Snapshot rows arrive in the stream, so `FollowedTables` must let a stream begin and end a load without a `TableReader`. |
| Wording | Some remedies in the runtime name publications, `REPLICA IDENTITY` or `FROM POSTGRES`. |
| `source compare` | Its checksums are still in `SourceComparer`, and could use `TableReader`. |
