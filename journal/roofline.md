# The roofline of the main job

The figures are for the benchmark at 3.5 M changes/s on one 32-core machine. Limits come from the prototypes that
preceded the design; measured values are from the baseline commit ([baseline.md](baseline.md)) unless stated.

## Per change

| Resource | Floor | Measured | Reason for the gap |
| --- | --- | --- | --- |
| Log and network | The workload's values are random; a live row takes 48 bytes in a data file, and deletes and counter updates take much less | 27 bytes per copy of the log, 82 in all; 128 bytes of disk writes with flush and rewrite | 290 MB/s of log and 450 MB/s of disk writes are well under this machine's 2.6 GB/s, so no work went into them. |
| Cache misses in replay | 3 per update: index slot, key confirmation, bitmap word. Overlapped in batches, a prototype took 0.27 to 0.43 µs per change. | 1.07 µs per replica, and 0.9 µs at 96c6d77 | Each of a node's 128 tables is visited every 4 ms with a cold cache and TLB, for about 70 changes. |
| CPU, all nodes | 2 × 0.35 µs replay, 0.2 µs decoding, 0.2 µs flush and rewrite, 0.2 µs copies: 1.3 µs | 3.7 µs | Replay is 2.0, and wake-ups of the network, ingest and log threads are 1.1. |

At the floor, 24 cores would carry about 15 M changes/s. At 3.7 µs, with 2 cores for queries, they saturate near 6 M/s.
Measured: 4.2 M/s passes and 5 M/s fails on lag with 20 of 24 cores busy. The cause of that tail was not isolated.

## Lag

The generator sends each source's changes and a heartbeat every 4 ms, and the snapshot is as old as the slowest of 48
sources, so lag is at least about 4 ms. Two network hops, one sync (0.35 ms), replay (0.3 ms per batch) and the watermark
report add about 1.5 ms. The floor is therefore 5.5 ms; the measured median is 7.6 ms at 1 M/s and 10 to 12 ms at 3.5 M/s.

The tail is not a throughput limit. Any thread on the path of any source that loses its core for a time slice delays
every snapshot, and the generator's own p99 delay, 6 to 11 ms, counts as lag.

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

With `--memory 4g` at 4.5 M/s the heap is too small: collection takes 3.5 cores, and the cluster applies backpressure,
refuses stale queries and catches up after 45 s. No answer was wrong.
