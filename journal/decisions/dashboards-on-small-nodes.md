# Dashboards on small nodes, and the copies after a catch-up

## Full-size runs before the changes

`bench --rate 1800000` on 19048705, once each, on a quiet 32-core machine. No answer was wrong.

| Options | Seconds | Passed | Lag p99 (ms) | Analyst p50 (ms) | CPU s per million | Disk bytes per change | Note |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `32g` | 60 | Yes | 26 | 53 | 5.00 | 69 | |
| `16g`, `catch-up` | 130 | Yes | 27, 47, 46 by minute | 74 | 5.88 | 88 behind, 121 steady | Recovery in 36.5 s, at 4.75 M/s. Spills: 9 and 40 bytes. The cores waited 122 s for the host. |
| `16g`, `overload` | 130 | Yes | 26, 37, 30 by minute | 77 | 5.63 | 107 behind, 73 steady | Recovery in 50 s, at 3.82 M/s. Spills: 28 and 1 bytes. |
| `8g`, `--evict-page-cache` | 60 | No | 36 | Timeout | 8.99 | 103 | The device read 348 bytes per change. Dashboards took up to 19 s. |
| `4g` | 60 | No | 123 | Timeout | 12.5 | 117 | The heap had 1,700 MiB and 15 collections a second. The pool had 519 MB, of which columns had 17. |

## Causes

- **All those spills were row copies.** Four loads of a column from the page cache started them, and a catch-up causes that many on a node that has enough memory.
- **The shared log of deleted rows was always full.** A `4g` node needs about 55 MB of it per second of a dashboard's lag, and had 104 MB. One slow query kept the old rows, so the newest values found no room, and every dashboard read them again.
- **Late dashboards kept each other late.** A catch-up is not shared with a query that is running at an older snapshot, and only records from the device entered `RecordCache`.

## Changes

Each row is one run of `bench --nodes 1 --sources 12 --rows 45000000 --rate 300000 --memory 1536m --analyst-rate 0.5 --duration 120s --no-pinning`, on 4 cores of a busy machine. All fail its limit of lag.

| Each row adds to the previous one | Dashboard p50 by 10 s, from 60 s on | Dashboard p99 | Analyst p50 |
| --- | --- | --- | --- |
| Before | 0.8 to 14 s | 11 to 19 s | 3 s to a timeout |
| The log evicts at three quarters, and borrows half of the unreserved query heap; copies need 14 loads | 0.2 to 5.7 s | 4 to 19 s | 20 s to a timeout |
| `RecordCache` also takes records from the page cache | 13 to 44 ms | 49 to 393 ms | 104 to 511 ms |

Reading one value of a block in the page cache took 5.2 µs and 1,500 bytes of garbage. Keeping the block's header made that 5.0 µs and 1,140 bytes. The second `cachestat` call, which was 11% of the samples, was then removed; that was not timed.

**At full size `4g` still fails.** A run of 150 s that probably lacked the last row's change had a p99 lag of 131 ms in its first minute, and probes that timed out from 120 s. It took 12.2 CPU seconds per million:
8.4 cores for replay, 5.7 for the collector and 0.8 for query threads. The other full-size runs were not repeated, so the saving of copies after a catch-up is not measured.

## Wrong guesses, and what was not built

- **`HeapGuard` was not the cause.** In a thread dump, one query waited in it, and 16 for a slot. The cores were full.
- Spikes in the allocation rate were thought to make ZGC collect early. Their deviation was under 10%.
- A read that bypasses the pool could at best halve those 5 µs, because system calls take 58% of them.
- Collections and their nmethod entry barriers still take a quarter of that node's CPU time, at about 100 ms per young collection. G1 would need other accounting of the heap's memory, and was not tried.

## Attempts to get a wrong answer from row copies

A review found none. `RecordLayoutTest` passed with 268 more row counts and seeds, also for scattered rows. A `1g` node with the diverse workload, an evicted page cache and a kill wrote copies, and had no wrong one
among 23,485 checked answers, 126 of them compared row by row. DDL beside copies was not run.
