# The primary index: a small hash table over sorted runs

## Problem

The index limits Retina to 253,000 updates a second. Our prototypes on one core, with 50 M keys: RocksDB 0.05 to 0.09 M
changes/s; an off-heap hash table 0.9 to 1.9 M; the same with batched probes 2.3 to 3.7 M. But the benchmark puts 130 M
keys on a 4 GB node and doubles them in ten minutes, and the target allows 2 bytes of memory per row. A hash table of
everything, at 10 bytes per key or more, fits neither, so it was never built.

## Choice

- **A 64-bit code per key.** Integer keys, and composite ones that fit, are their own code, so a match needs no read of
  the row, and ascending keys are rejected by a run's bounds. Runs ordered by hash would need no sort, but lose both.
- **Runs are built from the key columns of files**, for a range of row ids, and not by freezing the hash table. They are
  then the same on each replica, a follower adopts them, and entries below the covered row id are dropped whenever their
  page fills. Deletes write nothing: a dead row's entry is skipped.
- **Extendible hashing over 64 KiB pages**, so that growth rebuilds one page at a time.

## Measurements

`ReplayBenchmark 7 29000000`, nanoseconds of CPU per change and replica. The machine was shared, and runs of one build
varied from 460 to 740, so each pair below ran at the same time; the last two pairs also shared one core.

| Change | Before | After |
| --- | --- | --- |
| Prefetch a probe's second cache line and the chain's tail; flat arrays for row group and partition bounds; reused chain arrays | 715 | 679 |
| `-XX:+UseTransparentHugePages` for the heap, with G1. ZGC cannot use them on this kernel. | 679 | 525 |
| Write buffer dictionaries of at most 512 entries, reused tail arrays, runs 1.6 times as large | 658 | 599 |
| Interleaved partition searches; prefetch of all columns' tails | 548 | 522 |

The prototype's 3 M changes/s per core was not reached; this is 1.7 to 1.9 M. The prototype had one table and copied its rows
without encoding them. Here a 4 ms batch has about 70 changes per table, each of a node's 128 tables is cold when its
turn comes, and rows are encoded on the replay thread. The profile is flat: locating rows 50% (runs 26%, hash table 12%),
appending and encoding 37%, deleting and indexing the rest. Batches of 20 ms took 475 ns, beside 605 for 4 ms.

One table of 10 M rows and 10 columns, uniform updates, batches of 250, single runs:

| Key | Insert | Update | Update that omits 7 columns |
| --- | --- | --- | --- |
| `bigint` | 333 ns | 619 ns | 3,900 ns |
| `uuid` | 494 ns | 1,218 ns | 3,400 ns |

With 30 M rows and all mappings evicted by `MADV_PAGEOUT`, the first 30,000 updates took 96 µs each with plain page
faults, and 18 µs with `MADV_WILLNEED` for each stage of a batch. That call is too expensive when pages are cached, so it
is turned on by three slow batches in a row.

On virtual machines with 1.6 GB of memory and 7.5 GB of files each, 73,000 changes/s per source held, but lag p99 was
1.5 s while the disks read 230 MB/s. Row id maps had by then moved into the data files, where a fault reads megabytes
around it. They are now marked for random access and requested with the batch. In the eviction test, with 15 M rows after
12 M updates, that took an update from 46 to 36 µs and the bytes read from 167 to 117 MB, in one run each. The run on
virtual machines was not repeated for this entry. [cold-reads.md](cold-reads.md) replaced this read-ahead.

The hash table's buckets and the stages of a lookup were later redesigned; see [replay-cost.md](replay-cost.md).

## Wrong guesses

- Tracking codes were expected to skip the write buffer's dictionary, being unique. Versions of hot rows repeat them, so
  every buffer built a 16,384-entry dictionary on the replay thread.
- Touching a new 8 MiB slab with `MemorySegment.fill` in the background was meant to hide page faults. A fill has no
  safepoint, and the cluster's time to safepoint reached 40 ms, about what first touch of that much takes. It is now
  `MADV_POPULATE_WRITE`.
- Row id maps began on the heap, at about 0.3 bytes per row, and each long scan would have kept its own generation of
  them. They are now read from the mapped file.
