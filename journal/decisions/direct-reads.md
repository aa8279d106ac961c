# Direct reads and row copies

## Problem

With data of 10 times the memory, p99 lag was 36 to 79 ms without dashboards. With them the roofline was out of reach. About 15% of
a source's 73,000 changes a second hit a uniformly chosen row. The dashboards read 5.7 columns of each on average, which is 62,000
block reads a second per serving replica, beside 11,000 for the index.

## What a read costs

Random reads of a 6 GB file in C, by one thread, on each of two 2-core virtual machines:

| Reads | Per second | CPU per read |
| --- | --- | --- |
| 4 KiB buffered, one at a time | 11,600; 12,400 | 52; 46 µs |
| 4 KiB buffered, 64 requested with `posix_fadvise` | 48,000; 54,000 | 19; 17 µs |
| 4 KiB direct, 16 per `io_submit` | 65,000; 73,000 | 6.2; 5.2 µs |
| 4 KiB direct, 64 per `io_submit` | 103,000; 118,000 | 4.4; 3.6 µs |
| 512 bytes direct, 64 per `io_submit` | 82,000; 103,000 | 4.8; 3.5 µs |
| 256 KiB direct, 2 in flight | 2.1; 2.8 GB/s | 48; 29 µs |
| 256 KiB direct, 4 in flight | 2.5; 3.6 GB/s | 37; 19 µs |

So a miss of the page cache is now a direct read, and a deleted row takes one read of a row-major copy. Storing rows in that order in
the data files was rejected without being built: only the queries know which columns are needed, and all narrow ones would take about twice the space.

## Runs

Nodes had 5 cores and used SeaweedFS. A file in a tmpfs took all their memory but the stated amount, which covers the process and the page cache.
The changes were measured together, apart from the table above.

| Keys, sources, rows | Files per node; memory | Build | Result |
| --- | --- | --- | --- |
| Integer, 3, 500 M | 14 GiB; 1,550 MiB | First version | Probes timed out. 77 scan threads waited for the pool, queries failed with `53200`, and the 520 MiB heap had 400 to 700 allocation stalls. |
| The same load, after a restart | 14 GiB; 3,000 MiB | Scans keep their slots; recent keys are not prefetched | The dashboards took 130 s to settle. Then p99 lag by 10 s was 20 to 47 ms. |
| The same load, after another | 15 GiB; 1,550 MiB | Nearly fcb29757 | Still 15 s behind after two minutes, with continuous collections and up to 990 stalls. Stopped before the answers were checked. |
| Integer, 3, 760 M | 2,070 MiB | a74fcb41 | The machine budget ended at 75% of the preload. |
| Uuid, 1, 300 M | 1,800 MiB | a74fcb41 | Stopped at 8% of the preload, for the same reason |
| Uuid, 1, 120 M | 7.5 GiB; 1,800 MiB | a74fcb41 | Failed: p99 lag 541 and 435 ms, and 3,221 refusals. None of 53,285 answers was wrong. |
| Integer, 1, 150 M | 1,800 MiB | a74fcb41 | Stopped at 52% of the preload; see below |
| Integer, 1, 45 M | About 2 GiB; 1,800 MiB | a74fcb41 | Passed, at 13.4 ms, and at 13.3 ms with S3 delayed by 60 ms |

With 1 billion parcels on one 32-core machine, fcb29757's dashboards still timed out after 50 s, when a time limit ended the run. Each
scanned the table three times: uncached, to fill the cache, and on the standby replica. a74fcb41 removes the first scan and postpones the third.
That was not enough. At 9d8c3839 they still timed out after 70 s, and then lag rose to 50 s, with 74 GiB on a disk that had 80 GB free. The nodes wrote 408 bytes per
change, where an earlier release wrote 131 and passed this scenario with `16g`. Row copies are the likely cause of both, because three nodes of `30g` leave little page
cache, and each replica writes its own copies to the shared disk. That was not isolated. None of 26,192 answers was wrong.

## What went wrong

- A scan gave up its slot during each disk read, as it had for the page cache. Each wait started another thread, whose pinned blocks
  kept a segment from being reused.
- Prefetched rows went into the hash table as cache entries, which a page rebuild drops. A test found that replay then read the runs itself.
- Retaining deletions for the dashboards spilled all history, and replay read each spilled chunk back once per pin.
- 5,200 files and copies exceeded the 2,500 that could be open, so reads kept reopening them.

## What is left

- **10 times the memory is not shown.** A disk of 24 GB allows about 2 GiB of memory, of which the JVM and its heap take more than half.
- **Uuid keys** probe the filter of every run, also for an insert. Those take 1.5 bytes a row, 180 MB here, and the index had 91 and 273 MB of the two pools.
  Each hit also reads the stored key, still through the page cache. The run was not profiled. During its preload, prefetch took 1.1 to 1.3 cores.
- **Checkpoints starved in a bulk load.** After 280 s, 2.15 of the 2.41 GB of log that had been written were still kept, at the budget of 2 GiB, and the load crawled.
  The cause was not isolated. A candidate: a cut is tried only between units of replay work, and its 500 ms hold on flushes can expire while replay pauses inside one.
- **Scans from the page cache** take 2.1, 1.7 and 1.3 times the CPU time of scans in the pool: 73 to 93 against 38 to 40 ms, 144 against 85, and 428 against 319, for 55 million
  rows on a busy machine. The kernel's copy and the checksum are a third of the first one's samples, which is most of the difference. Four appenders for the transient
  region and fewer sampled segments gave no gain that these runs resolve.
- **Replay in memory** took 475 and 555 ns per change, beside 393 and 452 for 0.2.0, both under a profiler on a busy machine. Of about 155 additional samples, the slots of
  index pages and row id maps have 63 and the table's deletion log 55.
- **The catalog** is still one document. It changes only with definitions and placement.
