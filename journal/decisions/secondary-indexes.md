# Secondary indexes and row reads

## Problem

With 8 million parcels, a lookup by tracking code scanned the table: 26 a second on four cores, against PostgreSQL's 80,000. The primary index selected row
groups, not rows, so under updates a key lookup reached 344 a second. The newest 20 events with their parcels joined all 24 million events, and 16 clients
completed none in the first 10 s.

## Options

Only the last was built. The figures of the others are estimates.

| Option | Why not |
| --- | --- |
| A hash or Bloom section in each data file | A lookup probes every file, 45,000 in a full-size source, and each rewrite builds it again. |
| Runs in the object store and in checkpoints, as the primary index has | It writes half the bytes and needs no rebuild, but adds a stored format, announcements, adoption and garbage rules for data that can be derived. |
| Runs by row id range that each replica derives from pins | Chosen. Replay, flushes, rewrites, checkpoints and backups know nothing of it, and a damaged run is discarded. |

The cost is that a restarted or new replica scans until it has read the indexed columns again. Five indexes on 32 million rows, on both replicas, took 6.3 s on four
cores (PostgreSQL: 21.3 s for one copy). For a source of billions of rows that is tens of minutes. Keeping the largest runs across a restart is the next step.

A run drops the rows that are dead at the horizon, so it serves no older snapshot. Pins do not keep replaced runs; such a snapshot scans instead.

The primary index's hash table belongs to the replay thread, and its rows were scanned by every key lookup. Making it concurrent would slow replay. Those rows now
get a secondary index, only while lookups arrive.

Bounds of strings are computed by the first query, and not stored. Storing them would decode compressed text in every rewrite, for columns that nobody filters. Two samples
of 8 values tell whether a column is ordered at all. The first 8 bytes are no use for codes with a common prefix, so a key starts after that prefix.

A top-N below an inner join is an attempt with 1.5 times the rows. The original plan follows with a limit that is 0 if the attempt had enough, which needs no new operator.

## Results

Development figures of `livemirror lookups`: queries a second, with three nodes, 16 clients and 10,000 changes a second on four cores. The first two columns are from
an idle machine. For the last, other jobs kept its load average at 30 to 75, and the client alone took twice the CPU time per query that all of PostgreSQL had.

| Read | PostgreSQL 18 | Before | After |
| --- | --- | --- | --- |
| Unique text | 80,375 | 26 | 3,116 |
| Unique uuid | 97,028 | 55 | 1,523 |
| Events of one parcel | 73,393 | 640 | 1,503 |
| Parcels of one customer | 54,807 | 234 | 2,460 |
| Events of one customer | 14,247 | 28 | 1,096 |
| Newest 20 | 72,013 | 640 | 2,032 |
| Newest 20, joined | 26,621 | 0 | 1,106 |
| Ten seconds | 49,026 | 831 | 3,090 |

On a quiet 32-core machine, six of the nine reads reached a fifth of PostgreSQL's rate ([runs](runs-of-0.5.0.md)).

Searching the index is 5% of a node's CPU time in these runs, and reading the rows 5%. The rest is the [fixed cost](short-queries.md). The gains of the single changes were not measured apart.

`bench --sources 6 --rows 12000000 --rate 300000 --no-queries --indexes` at `3g` wrote 4.0 bytes per change to local files, of 90 in all. The builders had 1.9% of a node's CPU
samples, and replay 19.4%.

With `--rows 6000000 --rate 150000` for 60 s, once each on a loaded machine, a change took 19.64 CPU microseconds and 94.8 disk bytes with the indexes, and 19.70 and 87.3 without.
The builders used 0.05 of about 2.9 cores. Both runs failed the benchmark's limits there, without a wrong answer.

## Wrong guesses

- The benchmark's first run reported wrong answers from both systems. Its model listed a customer's parcels by the wrong permutation.
- An outer join with one build row was expected to use the index at once. It cannot be broadcast, so it became an exchange of the whole table. It now runs on the gateway.
