# Backlogs: the oldest watermark goes first

## Problem

After 30 s of overload or a 60 s outage of the senders, release 0.4.0 fell further behind (L1). With 18 sources on 6 cores, throughput fell from 2.1 to 0.95 M
changes/s, and lag was 136 s and growing. Backlogged sources got equal shares, so the one with 4 times the average rate fell behind and held the horizon back. The others
kept every version and spilled 150 bytes per change. Bounding the skew to 250 ms in the generator gave 2.8 M changes/s, but real senders are independent.

## Design

[replication.md](../../docs/internals/replication.md#backlogs) has the rules. These options were rejected by reasoning, and not built:

| Option | Why not |
| --- | --- |
| Delay appends to the log | The leader's entries travel behind the sender's batches, and it seals the epoch after 2 s without one. |
| Shrink the senders' windows | A window bounds bytes, not the lead in time. |
| Only order the replay queue | It does nothing if the disk or memory is the limit. It is kept as an addition, and was not measured by itself. |
| A fixed bound of 250 ms | A source that returns after an hour would stop all others, and loading a sparse log would take a report round trip for each 250 ms of it. |
| Detect a source's own limit by its thread's wall time | Threads that share cores are all busy. CPU time tells the difference. |

Delaying replay needs no change in senders or connectors, because their acknowledgements follow replay. Reports gain one flag, which release 0.4.0 ignores.
No deadlock can last, because a source whose watermark stands still is not starved.

## Results

`BacklogTest` simulates 6 sources on one core per node. Seed 1:

| Backlog | Pacing | Largest skew | Mean dead rows |
| --- | --- | --- | --- |
| 20 s | Off | 19.8 s | 3,318 |
| 60 s | Off | 59.2 s | 8,565 |
| 20 s | On | 3.1 s | 1,172 |
| 60 s | On | 3.6 s | 1,221 |

Development figures, one run each, with 18 sources, 5 million rows, three `2g` nodes and the generator on 4 cores of a busy machine. Both failed the benchmark's criteria, also before their events.

| Run | Behind | Steady |
| --- | --- | --- |
| `--scenario catch-up --rate 300000 --no-queries` | 648,000 changes/s, not falling; 102 disk bytes per change; the largest source 6 s behind most others | 101 disk bytes per change |
| `--scenario overload --rate 350000` | 690,000, then 250,000 changes/s; 68 spilled bytes per change | Already saturated: 48 spilled bytes per change |

In the second run pacing failed: the largest source was always the slowest, and an entry spent 3.4 s in replay. A unit of replay was a quarter of a window, and the watermark advances only between units,
so the source probably counted as stalled. Units are now 64 KiB, with about 256 KiB submitted. That run was not repeated, so this change's own gain is unknown.

## Failures and wrong guesses

- The first simulator check compared file bytes per transaction. They were the same without pacing (142 and 150), and varied by 50% between seeds. Dead rows show the difference.
- `FullSpillDiskTest` failed after this change, and fails for 5 of 16 seeds without it. The guess that a follower waits too long between restores was wrong: with 250 ms instead of 5 s, 3 of 16 still failed.
  A random pin keeps the closed store's write buffers, which a full disk cannot take. Without pins, 16 of 16 pass. That is an open bug.

## Spilled history

While a source is silent, the others spilled 68 bytes per change, at 16 bytes per entry. A spilled chunk is now two bit-packed columns: values, and differences of timestamps. `SpilledHistoryTest` requires at most
4 bytes per entry. A snapshot that undoes a whole chunk decodes only its values, and one that is newer than a chunk no longer reads it. A file is deleted when its last chunk is trimmed, instead of
after a garbage collection. Each deletion is still stored twice, in its chain and in the table's log. The effect on a cluster was not measured by itself.

## Cached aggregates

Storage keeps a cached aggregate's deletions for 6 s, so after a source's outage of 10 s every dashboard scanned again, with a p99 of 3.6 s. Keeping the deletions longer would only move the work to the
moment of the return. Nodes therefore refresh the aggregates of a periodic query that misses its runs. A gateway refuses a query before any fragment starts, so a node infers refusals from the age of the horizon. A refresh that
has to scan twice in a row stops, because it would add work to an overload. The effect on a cluster was not measured by itself.
