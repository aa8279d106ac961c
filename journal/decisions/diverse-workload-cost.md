# The CPU and disk cost of the diverse workload

## Problem

The [diverse workload](diverse-workload.md) failed at 1.8 M changes/s on 32 cores, with 12.3 CPU seconds per million changes. The
guess was that CPU alone was the cause. A run without queries then used only 10.5 of the nodes' 24 cores and still fell 15 s behind:
it wrote 444 bytes per change, or 800 MB/s, and after 25 s the logs spent 92% of their time in slow writes. Three nodes and the
object store share one disk, which [sustains 500 to 750 MB/s](roofline.md#the-disk-is-the-limit).

## Roofline

Per change, with all replicas:

| Resource | Floor | Before | After |
| --- | --- | --- | --- |
| Three logs | About 170 bytes with entropy coding | 220 bytes | About 214 |
| Flushes | 56 bytes, the versions that outlive a write buffer | 56 | 56 |
| Rewrites | 43 bytes, if a file is copied when it is half dead | 105 to 135 | 80 to 85 |
| Replay, twice | 0.3 µs at 10 ns per overlapped cache miss | 4.0 to 4.5 µs | 3.0 to 3.2 µs |

Replay stays far above its floor. A source's 4 ms batch has 150 changes to 50 columns, and nothing of it is still in a cache
when its next batch comes. A dependent miss took about 300 ns on these virtual machines: a lookup in a map of eight tables, 1.5 µs.

## Changes

Storage figures are from `ReplayBenchmark` with `-Ddiverse=true -DsourceRate=37000` and a million rows per source, with both
versions running at once on a busy machine. All are single runs.

| Change | Measure | Before | After |
| --- | --- | --- | --- |
| One address table per row group, in place of ten references per value | Replay per replica | 2.0 to 2.2 µs, 480 bytes allocated | 1.5 to 1.6 µs, 280 bytes |
| A file's worth in a merge is capped at 1.4 MB | Bytes flushed and rewritten, by minute; rewrites of `ticket` in 5 minutes | 162 to 191; 841 MB | 135 to 140; 440 MB |
| Four interleaved parts in the text compressor | Nanoseconds per byte, for values of 24 and 240 bytes | 3.8, 3.7 | 2.6, 2.2 |
| Sparse gathers without pins | Cores in the dashboards' corrections, one node with 8 sources | 0.13 at 100,000 changes/s | 0.13 at 150,000 |
| Short numerics and JSON keys validated in place; sparse columns in batches | Cores in validation, in the same runs | 0.06 at 100,000 | 0.05 at 150,000 |
| Sparse columns alone | Bytes of a batch per change | 71 | 69 |

The later of those runs had a quieter machine and other changes to the cache, so it does not isolate the gathers or the validation. Reading the last block of a write buffer in stages was added
after the first row was measured, where those reads were 12% of replay. The default workload's replay took 344 to 392 ns before and
342 to 403 ns after, and it writes the same bytes.

An address table needs no check of each block's slot, because the pool clears an entry before it reuses the memory. A reader compares
one counter per row group.

## On 32 cores

The first runs all failed. They had `--memory 30g`, 50 million rows and Zen 3 processors, and lasted 50 to 85 s with their warm-up.

| Code | Rate | Result |
| --- | --- | --- |
| Address tables only | 1.8 M/s | Did not finish within 260 s |
| Address tables only | 1.2 M/s | Lag p99 by 10 s: 631, 53, 57, 231, 42 and 39 ms. Analyst p99 485 ms, no wrong answer, 434 bytes written per change, and 4.8% of the time in slow log writes. |
| All changes | 1.8 M/s once and 1.4 M/s twice | Fell 30 to 60 s behind from the start. The host withheld up to 9 cores, and log writes took up to 3.9 s. Two of the runs had the paced rewrites below. |

At 1.2 M/s the nodes used 17.6 cores: queries 5.9, replay 5.9, receiving and validating batches 1.5, flushes and rewrites 1.3, the log 1.6 and the
garbage collector 0.4. Of replay, omitted values took 1.7, finding rows 1.4 and appending 1.1.

Three runs of `afdb1246` followed on such a machine: `bench --workload diverse --rate RATE --memory 38g --duration 25s`.

| Rate | Lag p99 | Analyst p99 | Cores of 24 | Bytes written per change | Result |
| --- | --- | --- | --- | --- | --- |
| 700,000 | 24 ms | 219 ms | 12.7 | 344 | Passed |
| 1,000,000 | 1,073, 169 and 77 ms by interval | | | | Failed, and timed out before the answer check. The host withheld 1.6 cores on average. |
| 1,100,000 | 608 ms | 618 ms | 14.6 | 429 | Failed, with 15% of the time in slow log writes and no wrong answer |

The last run wrote as much per change as before. Its 25 s probably include the first burst of rewrites, so the saving of the merge cap
is shown only by `ReplayBenchmark`.

## Not built, or not kept

- **Pacing rewrites** to 16 MiB/s plus 1.25 times the flushes. Tables under one load reach the limit of dead rows together, and the bytes written then
  jump from 82 to 249 per change for 10 s. It was built, but its only comparison ran on the contended host and showed nothing.
- **Zstandard over all strings of a batch.** At level 1 the 8,016 bytes of a batch's strings become 4,333, which would save an
  estimated 40 bytes per change. It takes 58 µs per batch in the client and 20 µs in each member, and the client would need a native
  library that has no fallback.
- **A cap of 0.7 MB per merged file** wrote 119 to 133 bytes per change, but it also applies to the default workload's rows, and
  would leave that with more files. Allowing a third of the rows to be dead, not 28.5%, saved at most 3 bytes more after the first minute.
- **Reading omitted values only at the flush, or when a query needs their column.** The follower would never read most of them,
  which would save an estimated ninth of the nodes' CPU. But each write buffer would reference its predecessors, and an unreadable
  file would fail a flush or a query, no longer replay.
- **Waiting for two batches before replaying** would share their cache misses at the price of 4 ms of lag. A node that is short of
  CPU already does so.

Once the wide table outgrows the buffer pool, the system call per value dominates, and replay takes 3.6 to 4.0 µs per replica as it did before.
