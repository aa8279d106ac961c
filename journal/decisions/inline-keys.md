# One read per cold key: inline keys and paged runs

## Problem

With 100 million uuid rows on a node of `1g`, a source reached 45,000 of 73,000 changes a second, at 1.1 page reads each. Its load fell from 450,000 to
110,000 rows a second. A restart read all 0.9 GB of runs. About 15% of the changes hit a uniformly chosen row, so 0.15 reads per change is the floor.

All figures are development figures: single runs on 4 cores of a busy machine, with a shared disk, no page cache and rows of 48 bytes.

## The device

Random direct reads by one thread in C:

| In flight | 1 | 16 | 64 | 128 | 256 | 256 of 512 bytes | 3 threads of 64 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 4 KiB reads a second | 12,800 | 71,000 | 113,000 | 160,000 | 148,000 | 138,000 | 118,000 |
| CPU per read, µs | 28 | 5.1 | 3.9 | 3.2 | 3.5 | 3.1 | 6.7 |

While other jobs used the disk, 128 in flight gave 99,000.

## Designs

Only the first and the last were built in the product. The filters were measured in C, with 33 million keys.

| Design | Reads per cold key | Resident bytes per entry | Reads per insert and run | File bytes per uuid entry |
| --- | --- | --- | --- | --- |
| 0.4.0: a 48-bit hash, confirmed against the row; 12 filter bits in one word | 2, the second of a 32 KiB block at first | 1.7 | 1.04% | 9 |
| A resident map from a hash to the row's page, without a file | 1 | Above 2.5 for the page number alone | Needs a filter too | 0 |
| A resident 8-bit tag per entry instead of a filter, which also names the entry | 1 with inline keys | 1.3 | 4.2% | 23 |
| **Inline keys; filter bits in one cache line, 10 for the largest runs, and 13 or 16 for the others** | 1 | 1.5 | 1.04%, 0.28% or 0.09% | 24.5 |

The resident and file bytes of the table are computed. The measured index had 27 bytes per live row.

- **The codes did not change**, so runs of both formats merge, and an entry without its key falls back to the row. A bijective code would save 6 bytes
  per uuid, but every index would have to be rebuilt.
- **Trusting a unique match** of an update was rejected: a delete of an absent key could then hit another row.
- **Small tables store no keys.** Their key columns are in the pool, and the runs would be three times as large.
- **Self-contained leaf pages** were not built. Their fence search adds cache misses when everything is in memory. The price is that about 5% of the buckets span two pages.

## Steps

| Step | Measured by | Before | After |
| --- | --- | --- | --- |
| The format, one batched prober, and replay's use of settled results (together) | 100 M rows, `1g`, 73,000/s offered | 45,000/s, 1.1 pages, lag growing | 73,000/s, 0.39 pages, p99 34 ms |
| The same, on integer keys in memory | `ReplayBenchmark 7 29000000 60`: replay; background; index bytes | 519 ns; 231 ns; 7.4 | 500 ns; 243 ns; 7.0 |
| The same, with a pool that is too small | `ReplayBenchmark 2 16000000 90`, `-DnodeReplicaCount=2 -DsourceRate=37500` | 1,034 ns; 378 ns; 8.3 | 727 ns; 360 ns; 7.3 |
| A key's second change in a slice uses the first one's result | Replay's samples in disk reads | 34% | Under 5% |
| Rounds of 256 reads instead of 64, with a quarter of the buffered ones | 12 M rows at 73,000/s: prefetch; p99 lag | 0.24 cores; 30 ms | 0.20 cores; 27 ms |
| Clearing deleted rows a file at a time | Restore of 693 files and 8.5 M deleted rows in a warm JVM | 976 ms | 557 ms |
| That, and opening files and deletion objects in parallel | The same with 569 files and 12 M deleted rows | 1,116 ms | 531 ms, reading 29 MB of 7 GB |

With 40 million rows, one source caught up at 330,000 changes and 79,000 reads a second, which was 80% of what the device gave then.
A load of 100 million rows on `1536m` ran at 636,000 rows a second in its first tenth and 568,000 in its ninth. On `1g`, the first step fell from 581,000 to 296,000, as the filters filled the pool.

## Wrong guesses

- A key's newest entry is not always its only live one. A key update that finds no old row leaves a dead entry above the new key's live row.
  So only a live entry settles a key.
- Prefetch used one core at 80% and was assumed to be limited by its window. A window eight times as large gained nothing that these runs resolve, because the device was the limit.
- Prefetch skipped a key that had just changed, because the hash table would have it. Inside one slice it does not yet, and replay then read the disk itself.

## What is left

- A restore still opens every file and applies every deleted row id. Making that lazy needs row counts in the listings, and bitmaps that load on first use.
- A new uploader's first checkpoint still writes all deleted row ids.
- A load writes each entry about five times: 127 bytes per row.
- The newest runs compete with the filters for the pool. That is the difference between 0.20 pages per change at 12 million rows and 0.39 at 100 million.
