# The demo and short commands on few cores

## Problem

Pinned to 2 cores, the demo printed its first line after 44 s, and then showed a median lag of 40 to 69 ms. Four JVMs
compile at once, and on 2 cores their compiler threads compete with the threads that carry changes.

## Options

`taskset -c A,B bin/livemirror demo --duration 12s` (10s in the last two rows), one run each. The cores were shared with other jobs (32 cores, at the
load average shown), so only large differences mean anything. Rows 2 and 3 ran at the same time on different cores.

| Variant | Load average | First line | Lag p50 per second | Lag p99 per second |
| --- | --- | --- | --- | --- |
| 500,000 rows, 10,000 changes/s, 4 GiB nodes | 23 | 44 s | 38 to 69 ms | 62 to 133 ms |
| 100,000 rows, 5,000 changes/s, 1 GiB nodes | 33 | 45 s | 26 to 45 ms | 57 to 117 ms |
| The same, with `-XX:TieredStopAtLevel=1` in all JVMs | 33 | 27 s | 11 to 18 ms | 22 to 69 ms |
| The same again | 51 | 32 s | 33 to 46 ms | 54 to 162 ms |
| The same, with 4 sources instead of 8, a 10 ms tick instead of 5 ms, and no kernel warm-up | 85 | 27 s | 14 to 26 ms | 28 to 86 ms |

The wrong guess was that the workload was too large: a fifth of the rows loaded in the same 8 s. In row 4 the four
processes used 98% of both cores at only 5,000 changes/s, mostly in the network, log and ingest threads, so the cost is per
batch and not per change. The kernel warm-up, which is useless without the optimizing compiler, took over 3 CPU seconds.

`livemirror sql -c 'SELECT 1'`, unpinned, three runs each:

| Variant | Elapsed | User CPU |
| --- | --- | --- |
| Default | 0.96 to 1.05 s | 2.3 s |
| `-XX:TieredStopAtLevel=1 -XX:+UseSerialGC` | 0.68 to 0.78 s | 1.1 s |
| `-XX:+AutoCreateSharedArchive` | 2.0 s, then 0.82 s | 1.9 s |

## Choice

Below 8 cores the demo uses the last row's workload and only the first-tier compiler. Its scans are slower for that, since
Vector API code needs the optimizing compiler, but its tables are small. Short commands always use only the first tier.
They keep the default collector, because a second collector in `LIVEMIRROR_JAVA_OPTIONS` would stop the JVM. The class
archive was dropped: it gains less, and needs a writable file for each installation.

## One heap budget

A node at 768m ran out of heap during a catch-up. Each user of the heap had its own fraction, and at 1g they added up to
about 130% of it, before the 60 MiB that an idle node keeps. They now divide one amount (`HeapShare`). Within the old heap of
three eighths, that would have cut query memory by a third, so the heap is half of the usable memory instead. A pool from
which queries borrow what the others leave would waste less, but every user would have to be able to give memory back.
