# The nodes' garbage collector

## Problem

The baseline commit passed at 1 M changes/s, and at 3.5 M/s without queries (p99 lag 24.9 ms). With the query load and
200 M rows, p99 lag was 87 ms although the nodes used only 19.7 of their 24 cores. The design expected two serving
replicas to hide one paused JVM. They do not hide a paused leader: each node leads a third of the sources, and a
snapshot is as old as the slowest one.

## Options

`livemirror bench --rate 3500000 --duration 30s`, commit 82d9dc4, 32 cores, a 5.6 GiB heap, one run each. Pauses are the
safepoint totals of one node over 20 s.

| Collector | Lag p50 / p99 (ms) | Refusals | Node cores | Pauses: count, mean, maximum |
| --- | --- | --- | --- | --- |
| G1, `MaxGCPauseMillis=10`, huge pages | 16.0 / 82.1 | 104 | 18.7 | 58, 16.3 ms, 37.6 ms |
| Generational Shenandoah, huge pages | 11.5 / 51.7 | 18 | 18.9 | 44, 2.3 ms, 18.6 ms |
| ZGC | 11.8 / 42.4 | 7 | 19.0 | 64, 2.5 ms, 40.5 ms |

## Choice

ZGC. Its barriers cost 0.3 cores of 19. The first guess, that G1's young pauses would be about 2 ms because batches die
young, was wrong: deletion chains, cached aggregates and the log's tail survive a collection.

ZGC maps its heap as shared memory, so a node's memory is `RssAnon` plus `RssShmem`. The benchmark and the metrics add
both.
