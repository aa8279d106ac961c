# One large source, and profiles of 200 small ones

## Prefetch for a source that is short of CPU time

With one source of 40 million rows, searches of index runs were 40% of replay. Forks take whole tables, so the largest table's searches stayed serial. The prefetcher
already ran them on other threads, during the log's sync, but only for a source that waits for the disk. It now also starts once a source's replay uses 0.55 cores, and stops below 0.3.

`bench --sources 1 --rate 2000000 --duration 60s --memory 16g` on 32 cores, one run each, with a profiler on one node for 20 s. No answer was wrong.

| | Host wait (s) | Lag p50, p99 (ms) | Replay stage of all, of late samples (ms) | Replay, prefetch cores | CPU s per million | Generator's p99 delay (ms) |
| --- | --- | --- | --- | --- | --- | --- |
| 8b7f5788 | 7 | 14.2, 56.2 | 5.0, 14.3 | 2.93, 0 | 3.99 | 63 |
| With prefetch | 85 | 14.2, 45.3 | 5.9, 8.7 | 2.06, 1.40 | 4.40 | 58 |

**Both runs fail, on the generator's delay.** The sender's stage is 23 ms of a late sample in both, so generating and encoding one source is the next bottleneck. The change
takes 30% off the replay threads and costs a tenth more CPU time in all, which is why smaller sources do not use it. Single runs with such different waits do not prove the gain in p99.

On 4 shared cores at 900,000 changes a second, replay fell from 0.59 to 0.41 cores and prefetch took 0.28. Lag was worse there, nearly all of it in the sender, which shared those cores.
A fifth of that prefetch was in `RecentCodeFilter`, whose misses now overlap. That gain was not measured apart.

**Wrong guess:** that replay still limited this case, as its 74 ms had on d69fc9d6. It was down to 5 ms before this change.

## 200 sources

Nothing was changed. One full-size run, with a wait of 57 s, achieved 3.04 of 3.5 million changes a second at 6.54 CPU seconds per million; the log was stalled half of the time, and 79 bytes per change were read back.
One node with 40 sources and batches of 12 ms, at 300,000 changes a second on 4 cores, had this profile:

| Share of samples | Part |
| --- | --- |
| 46% | Queries, of which standby refreshes are 5 points |
| 20% | Replay, of which maintenance is 4 points and starting batches 2.4 |
| 12% | Flushes, rewrites and checkpoints |
| 11% | The log and its writes |
| 7% | Decoding and validation |

No part of the write path would give the fifth of all CPU time that is missing.

## Not built

| Option | Why not |
| --- | --- |
| A directory in front of `RowGroupList`'s binary search | The search is 5% of a node with one large source, mostly in index merges. A directory would save about half, and cost small tables a cache miss. |
| Appending on another thread than the lookups | Appends are 14% of that replay. |
