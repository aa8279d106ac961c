# Replay when the index does not fit in memory

## Problem

With 250 million rows on three nodes of 1.7 GiB each, p99 lag was 4.7 s, and it had been 1.5 s before 04ca39f. Repeated at
a3d79b7, the run fell to 230,000 of 438,000 changes/s and lagged by 40 s after 90 s. Each cold key was a chain of disk
reads on the replay thread: filters, directory, entry, row id map.

About 15% of the benchmark's changes go to a uniformly chosen row, which is 11,000 reads a second per replica at best. The
machines' disks gave 10,000 random 4 KiB reads a second one at a time, and 65,000 in parallel, at 20 to 35 µs of CPU each.
So a node can serve about four such replicas if each cold change costs exactly one read.

## Choice

- **Another thread looks the keys up while the entry is being saved**, and hands the rows over as cache entries of the hash
  table. Replay's code is unchanged, and a stale or missing result cannot change an answer.
- **It is switched by the thread's own count of disk transfers** (`getrusage`), not by timing, which a descheduled thread
  also triggers.
- **No filter for the last candidate run** of an update or a delete. The key is nearly always there, and the filters of the
  oldest runs are most of the 1.5 bytes per row.
- **The page cache, not direct I/O.** Batching reads with `io_submit` would save the notification of the device per read,
  about a fifth of the prefetch threads' CPU in a profile. It was not built: hot keys' entries need a cache too.

## Steps

One run each, on shared virtual machines. The first three rows have 6 sources and 250 million rows.

| Step | Result |
| --- | --- |
| Start | 230,000 changes/s |
| Prefetch, as far ahead as the log's window | 180,000 changes/s. Decoded batches filled the 256 MiB heap, and collection took half of the CPU. |
| 256 KiB ahead; columns opened on first use; shallow stacks for the threads that own mappings; a 384 MiB heap | 440,000 changes/s with a constant backlog, until rewrites began to read 1.5 GB/s |
| The same with 3 sources and 1.1 billion rows | 5,000 changes/s, with 2,500 major faults a second of 200 KB each |
| Exact ranges for background jobs | No change with 1.1 billion rows |
| Consecutive row id maps are not touched | 135,000 changes/s per source while catching up, at 1.4 reads per cold change |
| Every inactive page is requested ahead; shared pages are activated at once; free buffer pages are released (together) | 1.2 reads per cold change at 73,000 changes/s, and a median lag of 10 ms |

## What is left

- With four replicas per node, p99 lag was 131 ms. Reaching a safepoint took up to 128 ms there, dozens of times in two
  minutes. The thread that caused it was not identified: a profile of safepoints on the run with two replicas had no long one.
- The query load still reads around each fault. With 250 million rows it took 1.4 GB/s of the disk, and replay fell behind.
  Scans need exact ranges, as background jobs now have, and a limit on their share of the disk.
- A scan of columns that are only in S3 fetched 15 to 30 MB/s per node from a store of five 2-core machines. It makes up to
  three requests in sequence per column and file.

## What the kernel does

- **Reclaim ignores the accessed bits of a mapping with `MADV_RANDOM`**, so hot filter pages were evicted as soon as cold
  entries. 04ca39f extended that advice to the row id maps, which is the likely reason that it was slower; that was not
  isolated. `MADV_POPULATE_READ` does count as an access, so the prefetch repeats it for shared pages.
- **`madvise` rounds a length up.** The page that a file's columns share with its row ids kept normal advice, and these
  disks have `read_ahead_kb = 8192`. A batched load touched that page even for consecutive ids, so most cold changes read a
  whole file.
- **A fault in Java code delays every safepoint**, so all waiting is in system calls.

## Wrong guesses

- The reads of 1.5 GB/s were first blamed on rewrites alone. They had the same signature as the faults on row id maps.
- A page that had been loaded twice within 3 s was assumed to be resident, and was not requested ahead. With 300 MB of page
  cache, that made 4,000 to 8,000 serial reads a second. A request costs 1 µs, and a wrong guess 250 µs.
- The cache's record of an ended mapping kept its owner thread's stack on the heap: 1,400 of 4,900 after six minutes.
