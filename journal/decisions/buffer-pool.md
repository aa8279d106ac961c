# A buffer pool instead of mapped files

## Problem

Release 0.2.0 mapped every file. A block was verified once, so bytes that were overwritten later reached queries and
rewrites. 36,000 files ended the process. With data beyond memory, scans took 1.4 GB/s of the disk and replay fell 15 s
behind in 80 s, and a scan from S3 ran at 15 to 30 MB/s.

All figures are from 8-core AMD EPYC virtual machines, unless stated.

## Where the bytes go

The design proposed vmcache: one reserved range with a slice per file, which keeps addresses stable. A C program measured
what a miss costs there, with the file in the page cache, 256 KiB reads and two other running threads, on four shared cores:

| Option | CPU per GiB |
| --- | --- |
| vmcache: read into fresh pages, later `MADV_DONTNEED` | 0.80 + 0.29 s |
| The same with `MADV_POPULATE_WRITE` first | 0.50 + 0.29 s |
| vmcache: evicting single 4 KiB pages, as the index would | 4.9 s, or 19 µs each |
| Read into memory that is reused | 0.11 s; 1.2 µs for 4 KiB |

So buffers have no stable address, and a table with one word per block or page says where each is. Blocks have any size from
a few bytes to 16 MiB. Fixed frames would waste most of their space on small tables and single lookups, and size classes
strand memory when the workload changes. Segments that are filled in order and compacted by their sweep have neither
problem. Only those were built.

Reads are buffered, not direct. The page cache is then a second level for nodes whose `memory` is a small part of their
machine, and read-ahead needs no memory of the pool.

The pool takes whatever write buffers and recent keys leave. A fixed split would have given it about half as much in the
benchmark, where those use a quarter of their budget.

## The pool against the page cache

Median times in ms of 21 uncached runs over 100 million rows on one node. Each cell lists alternating processes.

| Query | Mapped, 0.2.0 | In the pool (`12g`) | Only in the page cache (`1g`) |
| --- | --- | --- | --- |
| Count with a numeric filter | 21, 11 | 16, 13 | 35 |
| Stuck parcels by hub | 37, 26 | 30, 30 | 76 |
| Two sums by two keys | 88, 79 | 82, 87 | 167 |
| Length of a text column | 191, 196 | 180, 195 | 288 |
| Filtered top 10 | 9.6, 9.4 | 11, 7.5 | 33 |

The mapping wins when the data fits the machine but not the pool, by 1.5 to 3.5 times. It cannot notice a file that is
overwritten in place, so the pool was kept, and the manual now gives `memory` three quarters of a machine. The mapped
design is in commit 06e1335.

## Replay

`ReplayBenchmark 7 29000000` and `PartialUpdateBenchmark 300000`, each beside 0.2.0 on the same machine. The new
column also has the byte bounds on slices, which arrived at the same time.

| Step | 0.2.0 | With the pool |
| --- | --- | --- |
| Replay per change and replica, at first | 453 to 495 ns | 536 to 571 ns |
| With the pages' slots loaded in a loop of their own | 452 to 499 ns | 521 to 606 ns, so no gain that these runs resolve |
| Background work per change, at first | 277 to 303 ns | 324 to 336 ns |
| Without summing the lengths of short strings | 251 to 379 ns | 276 to 401 ns |
| A partial update, at first | 40 µs | 79 µs |
| With a bound per row group in place of measuring each row | 38 µs | 41 µs |

Later runs had three processes side by side on four shared cores, where 0.2.0 took 430 to 463 ns. Checking a page's slot once
per bucket, and not at each step of its search, took replay from 557–587 to 532–558 ns. Loading the tail of a table's deletion
log before its batch saved another 14 to 37 ns.

Replay is still slower than with mappings. A profile attributes about half of the difference to the slot of each page, which is
one more cache miss per filter, directory, entry and row id word.

## Bytes in flight

Random direct reads in C, with one more thread that reads 4 KiB at a time. Two runs each.

| Requests | MB/s | p99 of the small reads |
| --- | --- | --- |
| 4 × 128 KiB | 1,255, 1,304 | 2.1, 1.6 ms |
| 2 × 256 KiB | 1,607, 1,691 | 1.6, 1.7 ms |
| 4 × 256 KiB | 1,770, 2,096 | 2.0, 1.4 ms |
| 8 × 256 KiB | 1,448, 1,916 | 3.3, 2.1 ms |
| 8 × 1 MiB | 2,241, 1,896 | 6.9, 11.7 ms |

Three cold scans of 150 million rows on another such machine, after dropping the page cache:

| Reads | Times | Read from disk | MB/s |
| --- | --- | --- | --- |
| Mapped, 0.2.0 | 864, 1,212, 1,055 ms | 2,114, 1,596, 846 MB | 800 to 2,450 |
| 4 × 128 KiB | 1,084, 1,417, 537 ms | 1,054, 1,677, 604 MB | 910 to 1,240 |
| 4 × 256 KiB | 597, 782, 286 ms | The same | 1,770 to 2,150 |
| 8 × 256 KiB | 521, 675, 232 ms | The same | 2,020 to 3,110 |

The first guess, 512 KiB, gave half of the bandwidth, because a buffered read also allocates its pages while it counts as
in flight. The bound is 6 × 256 KiB, between the last two rows.

## Beyond memory

The run in [the manual](../../docs/buffer-pool.md#measurements) held its rate under eight cold scans, but p99 lag is above 50 ms with
them. By minute it was 36, 45, 54, 62, 79 and 65 ms, which was the run's only failure; its 88,162 answers were right.
The figures for S3 count the node's network
bytes, which include the background fill of the cache.

When the index exceeds the pool but not the page cache, a miss costs a read and a checksum where a mapping cost nothing.
`ReplayBenchmark 3 20000000 20` with `-DnodeReplicaCount=1` took 1,470 and 1,251 ns per change. Giving the index 75% of the pool
instead of 60%, and not compacting segments that are mostly referenced, lowered that to 1,396 and 1,060 ns, in one run.
