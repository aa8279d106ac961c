# Cached joins

## Problem

A dashboard over one table cost in proportion to the changes, but `parcel JOIN orders` scanned both tables at every refresh: about 2 s of CPU time for 140 million rows, or 80 cores for 40 dashboards.
On a shard key it cost ten times as much as on `_source`. A shard key is only a hint, so that plan collects the whole hash table's input, shares key sets among all nodes, tests each probe row against them,
and builds one table per node that fits no cache. A join on `_source` builds one small table per source, and its runtime filter covers only that source's keys.

## Options

The benchmark changes about 1.7 million row versions of the two tables a second, which is over 1% of them. The costs are estimates for 40 dashboards, except for the last.

| Option | Cost | Why not |
| --- | --- | --- |
| Each query keeps both sides' columns by key, as a dataflow engine does | 3 GB per query | Memory |
| Each query scans the other table with a filter of the changed keys | 4 cores, and growing with the tables | Uniform updates touch every block. |
| Each query runs its plan for the changed keys, on their old and their new rows | 20 cores | It covers every join type, but repeats the lookups and two joins per query. |
| **All queries of a join share a log of its changed pairs** | One lookup per change, and a filter and an aggregation per query and pair | Chosen |

## Design

- **The index has only row ids,** 8 bytes a slot, and serves all queries whatever columns they read. Values come from the row groups.
- **A chunk lists pairs, not signs.** A pair is visible where both rows are, which follows from two row ids and two deletion timestamps. Any two snapshots within a chunk therefore have an exact difference, forward or backward,
  and a pair whose rows both change counts once. No formula of three products is needed.
- **The plan's own operators compute the change.** `JoinAggregate` moves each side's filters, projections and joins to small tables above the pairs. A single large table is the same without an index.
- **Small tables are compared in their stored form,** so `1.5` and `1.50` differ. If they change, the sources are scanned again.
- **A shard key is proved, not trusted.** Disjointness of sets needs all their elements, so no sketch helps. Each node keeps the source of each key of one hash partition, and a run sends the keys of new rows.
  Keys are never removed, so the proof needs no deletions and outlasts long intervals. After a conflict it starts again from the visible rows.

## Measurements

These runs had 4 million rows and 8 clients, on four cores of a busy machine. No answer was wrong. The full size has not run.

| Nodes | Changes a second | p50 | p99 | Cold start |
| --- | --- | --- | --- | --- |
| 1 | 15,000 | 13 ms | 30 ms | 21 s, with timeouts |
| 3 | 10,000 | 45 ms | 1,055 ms, which fails | 70 s, with timeouts |

## Failures

- **A cold start could sustain itself.** With a timeout of 10 s on overloaded cores, the first proof was cancelled again and again. It now records its progress after every 4 million rows.
  Forty first scans that share the cores would also all end after the log has dropped their changes, so dashboards now take turns for long scans.
- **A log that had fallen behind was taken as complete,** so its queries scanned for ever after a tenant had moved. `CachedJoinTest` found it, because it requires corrections as well as right answers.

## What stands in the way

- The indexes must fit in memory. At 100 million rows per GiB they do not, and such a source is scanned. That needs a persistent index by join key.
- Nothing refreshes a join in the background. Storage keeps changes for a minute at most, so a dashboard with a longer interval scans.
- Outer joins and semi-joins of two large tables use only the proof. Their rows depend on all rows of a key, which a chunk does not list.
- Queries that differ in a constant each read all changed pairs. Families would divide that by five in the benchmark.

## An independent check

About 90 queries were compared with `aggregate_cache = off` on three nodes: all join types, self-joins, `DISTINCT`, extrema, grouping sets, windows and joins above the aggregate, subqueries, empty and moving time
ranges, and keys of the types `bigint`, `numeric(30, 2)`, `char` and `timestamptz`. The history had excluded sources, a single source, a key in two sources, an old snapshot, a truncation and a changed reference table.
No answer differed. Unnormalized `jsonb` cannot be stored, because a node validates it on ingestion. Reading found these:

- **The cache could make other queries fail.** It kept up to half of the native budget for two minutes, and nothing took that back. A reservation that would fail now evicts the least recently used entries, if that makes it fit.
- **A proof does not notice that `admin recover` has discarded rows,** whose ids are then used again. It matters only if every node of the stage has kept its keys through the recovery, and one of those rows puts a key in two sources.
  This is neither reproduced nor fixed. It needs a number that each recovery raises, in the pin.

A tenant's aggregate took 0.65 ms of CPU time on one node with 48 sources (a fifth of it in index searches, with no other large part), against 2.5 ms on three saturated nodes. It was sent like a cached dashboard:
to every node, with standby sources, and after a wait of up to 10 ms for each usual replica. It now goes to the fewest nodes, like other lookups, if the gateway's replica finds the index selective and the last run has scanned few rows.
On three nodes that is one remote fragment instead of two. The gain in CPU time is not measured, because the machine was overloaded.
