# The demo and short commands on few cores

## Problem

Pinned to 2 cores, the demo printed its first line after 44 s, and then showed a median lag of 40 to 69 ms. Four JVMs
compile at once, and on 2 cores their compiler threads compete with the threads that carry changes.

## Options

`taskset -c A,B bin/livemirror demo --duration 12s`, one run each. The cores were shared with other jobs (load average 23
to 33 on 32 cores), so only large differences mean anything. The last two rows ran at the same time on different cores.

| Variant | First line | Lag p50 per second | Lag p99 per second |
| --- | --- | --- | --- |
| 500,000 rows, 10,000 changes/s, 4 GiB nodes | 44 s | 38 to 69 ms | 62 to 133 ms |
| 100,000 rows, 5,000 changes/s, 1 GiB nodes | 45 s | 26 to 45 ms | 57 to 117 ms |
| The same, with `-XX:TieredStopAtLevel=1` in all JVMs | 27 s | 11 to 18 ms | 22 to 69 ms |

The wrong guess was that the workload was too large: a fifth of the rows loaded in the same 8 s.

`livemirror sql -c 'SELECT 1'`, unpinned, three runs each:

| Variant | Elapsed | User CPU |
| --- | --- | --- |
| Default | 0.96 to 1.05 s | 2.3 s |
| `-XX:TieredStopAtLevel=1 -XX:+UseSerialGC` | 0.68 to 0.78 s | 1.1 s |
| `-XX:+AutoCreateSharedArchive` | 2.0 s, then 0.82 s | 1.9 s |

## Choice

Below 8 cores the demo uses the smaller workload and only the first-tier compiler. Its scans are slower for that, since
Vector API code needs the optimizing compiler, but its tables are small. Short commands always use only the first tier.
They keep the default collector, because a second collector in `LIVEMIRROR_JAVA_OPTIONS` would stop the JVM. The class
archive was dropped: it gains less, and needs a writable file for each installation.
