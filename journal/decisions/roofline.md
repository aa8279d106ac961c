# The roofline of the main job

The figures are for the benchmark on one 32-core machine, whose nodes share 24 cores. Limits come from the prototypes
that preceded the design. Measured values are from 1970e08 at 6.5 M changes/s with 50 M rows, unless stated.

## Per change

| Resource | Floor | Measured | Reason for the gap |
| --- | --- | --- | --- |
| Log and network | The workload's values are random; a live row takes 48 bytes in a data file, and deletes and counter updates take much less | 26 bytes per copy of the log, 79 in all; 124 to 132 bytes of disk writes with flush and rewrite | Dictionaries for the low-cardinality text of a batch would save about a tenth of the log, by estimate. Not built. |
| Cache misses in replay | 3 per update: index slot, key confirmation, bitmap word. Overlapped in batches, a prototype took 0.27 to 0.43 µs per change. | 0.52 µs per replica, with decoding; 1.07 at the baseline | Each of a node's 128 tables is visited every 4 ms with a cold cache and TLB. |
| CPU, all nodes, without queries | 2 × 0.35 µs replay, 0.2 µs decoding, 0.2 µs flush and rewrite, 0.2 µs copies: 1.3 µs | 2.1 µs; 3.7 at the baseline and 3.5 M/s | Replay is 1.04, ingest with validation 0.24, the log threads 0.32, flush and rewrite 0.19, the compiler and collector 0.21. |

The ingest, log and network threads use about 3.6 cores from 3.5 to 6.5 M/s: their cost is per batch and per cycle. At
6.5 M/s the nodes use 16 cores, so CPU time would allow about 9 M/s.

## The disk is the limit

We had assumed that the device's 2.6 GB/s, measured in a short test, left the disk out of the roofline. That was wrong.

| Rate, preloaded rows | Commit | Disk writes | Result |
| --- | --- | --- | --- |
| 5 M/s, 50 M | 1970e08 | About 620 MB/s | p99 lag 19 to 30 ms in each 10 s of a minute |
| 6.5 M/s, 50 M | 1970e08 | About 800 MB/s | 24 to 38 ms, except while log writes took 30 to 400 ms; then 130 to 550 ms |
| 6 M/s, 200 M | 24e64fb | About 750 MB/s | Lag of 1 to 3 s for 30 s, then p99 77 ms |
| 7 M/s, 200 M | 24e64fb | 650 MB/s achieved | 3.8 M/s achieved on 12.5 cores, with 98% of the time in log writes of 20 ms or more. No answer was wrong. |

These are single runs, and the first three write rates are computed from 124 bytes per change. They suggest that the
virtual disk sustains 650 to 750 MB/s after a burst such as the preload. That is not confirmed: a block trace on another
machine of the same kind showed no request above 12 ms in 20 s at 700 MB/s, and we have no trace of a stall. All three
nodes and the object store share that one disk.

Two 10-minute runs, on machines without AVX-512, failed at lower rates than these short ones: 4 M/s (520 MB/s) with a p99 lag
of 314 ms at 7d5f3eb, and 5 M/s (640 MB/s) with 2.2 s at b3dd131. Slow log writes took 9% and 22% of their time. Release
0.1.0 was not run at those rates on those machines, so a regression in the pattern of writes is not excluded.

## Lag

The generator sends each source's changes and a heartbeat every 4 ms, and the snapshot is as old as the slowest of 48
sources, so lag is at least about 4 ms. Two network hops, one sync (0.35 ms), replay (0.3 ms per batch) and the watermark
report add about 1.5 ms. The floor is therefore 5.5 ms; the measured median is 7.6 ms at 1 M/s, 9 ms at 3.5 M/s and 11 to
13 ms at 6.5 M/s.

| Age of the slowest source at 3.5 M/s, ms | Sent | Received | Logged | Committed | Replayed | Reported |
| --- | --- | --- | --- | --- | --- | --- |
| Median | 4.0 | 4.5 | 5.0 | 8.0 | 9.0 | 9.0 |
| p99 | 6.7 | 9.0 | 10.0 | 16.0 | 17.2 | 18.0 |

The commit is the largest stage: it waits for several cycles of the log threads and for a write. The tail came from
threads that waited for a core at each hand-off; [lag-tail.md](lag-tail.md) has the evidence.

## Scans

Memory delivers 90 GB/s to 8 or more cores. The stuck-parcel query reads a 1-byte status, a visibility bit and, for
matching rows, a timestamp and a hub. Reading all of the three columns is about 8 bytes per row, or 11 billion rows/s.
At 3721018 it scanned 50 M parcels in 12 ms through SQL, of which about 3 ms is the fixed cost of a query: 5.5 billion
rows/s.

## What was changed, in order

| Change | Effect by itself at 3.5 M/s | Entry |
| --- | --- | --- |
| ZGC instead of G1 | p99 lag 82 to 42 ms | [garbage-collector.md](garbage-collector.md) |
| One replay thread per source instead of a work-stealing pool | Replay 7.3 to 7.0 cores; lag within noise | [replicated-log.md](replicated-log.md) |
| Storage, cache and scheduler changes from 3721018 to 96c6d77, measured together | Replay 7.7 to 6.2 cores, queries 4.9 to 2.3, probe p99 65 to 25 ms | |
| 8 query threads per node at nice 19, instead of 24 at nice 10 | p99 lag 45 to 34 ms, queries 2.3 to 1.5 cores; one 20 s run each, the first on a noisier host | [query-scheduler.md](query-scheduler.md) |
| 12 query threads per node at nice 10, the default of a local cluster on 24 cores | p99 lag 28 ms. Nice 19 gave 65 ms in the paired run, but the host withheld 227 CPU seconds from it against 7, so that run says nothing; nice 10 stays because 19 starves queries on a saturated machine. | |
| `-XX:ActiveProcessorCount=8` instead | p99 lag 44 ms: no gain, not kept | |

After version 0.1.0, on the path from the generator to replay:

| Change | Effect | Entry |
| --- | --- | --- |
| The log thread polls its own connections | Log and network threads 2.6 to under 1.9 cores at 5 M/s | [lag-tail.md](lag-tail.md) |
| Generator threads take over due sources, with a cheaper encoder | p99 age when sent 31 to 7 ms at 5 M/s | [workload-generator.md](workload-generator.md) |
| Those and one queue for the replay threads, together | p99 lag 53 to 33 ms at 5 M/s | [lag-tail.md](lag-tail.md) |
| Short time slices, and a lower priority for background threads | p99 lag 26 and 33 to 21 ms at 5 M/s, in phases of 8 s | [lag-tail.md](lag-tail.md) |
| A fast source encodes on a second thread | With all other changes, one source at 1.5 M/s: p99 lag 90 to 18 ms. A transaction of 1 M changes: 1.6 s to 634 ms. | [workload-generator.md](workload-generator.md) |
| Writers use all of the client's network threads, and truncation is cheaper | 200 sources at 3.5 M/s: p99 lag 2.4 s to 62 ms, which still fails | [lag-tail.md](lag-tail.md) |

With `--memory 4g` at 4.5 M/s the heap is too small: collection takes 3.5 cores, and the cluster applies backpressure,
refuses stale queries and catches up after 45 s. No answer was wrong.
