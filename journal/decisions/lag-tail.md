# The tail of lag

## Problem

At 5 M changes/s, version 0.1.0 had a p99 lag of 182 ms with only 20 of 24 cores busy.

## Method

A temporary patch recorded, for every batch, when it was sent, received, logged, committed, replayed and reported, and
the duration of every log write. From that follows the age of the slowest source at each stage and millisecond, and the
stage in which each spike grew. The same runs recorded safepoints, each thread's run-queue wait
(`/proc/PID/task/*/schedstat`), and `perf record -e sched:sched_switch -e sched:sched_waking`. Scheduler settings were
changed from outside in phases of 8 s, so one run compares several. Eight seconds resolve a median well and a p99 badly.

Unless stated, figures are from an otherwise idle 32-core machine, with 50 M rows, in one run each.

## Findings

| Cause | Evidence |
| --- | --- |
| Run-queue wait at every hand-off | At 5 M/s with 9 cores idle, the replay, ingest, network and log threads together waited 7 to 8 s per second for a core. One wake-up in 100 waited 2 to 2.8 ms, nearly a time slice, mostly behind a query, replay or flush thread, while 5 or 6 of the nodes' cores were idle. A change passed about 14 such hand-offs, and a snapshot is as old as the slowest of 48 sources. |
| The generator's fixed assignment of sources to threads | The oldest source was 31 ms behind at p99 before it was even sent: a 5,000-change transaction or a preemption delayed all sources of a thread. |
| Slow log writes | From about 6.5 M/s, or 800 MB/s, writes took 30 to 400 ms on all three nodes at once, about once a second, for 6 to 15 s at a time. |
| Safepoints | 3 a second in all four processes, 0.5 to 0.9 ms at the median and 8 to 10 ms at p99. Nearly all of it is the wait for a preempted thread. They were in few of the largest spikes. |
| Replay's maintenance steps | 30 to 85 a second over 0.5 ms, and 7 ms at their p99. |

## Changes

Ages are the p50 / p99, in ms, of the slowest source's replayed watermark at 5 M/s.

| Change | Effect |
| --- | --- |
| Before (397dc98), two phases | 17.9 / 52.5 and 13.9 / 55.1 |
| The log thread polls its own connections | It removes 6 of the hand-offs. The log and network threads went from 2.6 cores and 21,000 wake-ups a second to under 1.9 cores and about 5,000. |
| One queue for the replay threads | No change in CPU time (5.6 and 5.8 cores) or run-queue wait. A waiting thread no longer holds tasks. Its effect on lag was not measured by itself. |
| Generator threads take over due sources, and a cheaper encoder | Age when sent 5.4 / 31.2 to 4.2 / 7.3; generator 4.6 to 3.8 cores |
| Those together (1970e08) | 11.8 / 33.1 and, with pinned generator threads, 11.3 / 26.0 |
| Slices of 0.1 ms for the log, log-write, ingest and network threads | 10.8 / 26.9. The run-queue wait of ingest and log-write halved. |
| Also slices of 0.5 ms for replay and the generator, and nice 10 for storage, collector and compiler threads | 9.3 / 21.2. Replay's run-queue wait fell from 3.2 to 2.0 s per second. |

The slices are kept. Storage threads got nice 5, which keeps them ahead of scans and of a replica that is catching up.
Collector and compiler threads keep their priority: they were in few of the waits, and a preempted collector thread delays
a safepoint.

## Many sources

With 200 sources at 3.5 M/s, lag grew to 2.4 s between sending and receiving. All writers shared one of the client's two
network threads, because opening a source advanced the round robin twice. A profile of the log thread then showed a tenth
of its time in truncations, each of which decoded all headers since the previous one.

With both fixed (24e64fb), 200 sources pass at 50,000 changes/s with a p99 lag of 14 ms on 8 cores. At 3.5 M/s they still
fail, with 26 / 62 ms on 19 cores. The cost is per batch, of which there are 50,000 a second, each with its own
acknowledgement. Before the fixes the log thread was already 75% busy, which makes it the likely limit. Acknowledging
several batches at once was not built, because it would delay a client that waits for each commit.

## What did not help

| Attempt | Result |
| --- | --- |
| `SCHED_IDLE` for long queries | 10.2 / 32.2 against 9.4 / 29.2 at 5 M/s, and 9.0 / 15.8 against 9.0 / 16.8 at 3.5 M/s: noise |
| Pinning each generator thread to a core | Age when sent, p99: 6.4 and 7.2 against 7.4 and 10.2. Too little to tie the generator to a machine's layout. |
| `-XX:ZTenuringThreshold=1 -XX:ZAllocationSpikeTolerance=1` | Young collections 0.29 to 0.42 cores against 0.38 to 0.51, but the heap reached 90% instead of 77%. Not kept. |
| Comparing lag on a machine that also runs builds at idle priority | The same commit had a median of 30 to 40 ms there and 11 ms on an idle machine, and the order of two versions was reversed. With autogroups, a priority counts only within its session. |

## Packets

On machines whose packets cost 150 µs each, watermark reports and TCP acknowledgements were most of the packets. A serving
replica no longer reports a batch once when it is saved and again when it is applied, and the pause between reports is
0.4 instead of 0.25 ms per subscriber. Peer connections carry data in one direction, so acknowledgements cannot be
piggybacked. Turning `TCP_QUICKACK` off halved them for 300-byte messages on loopback, and changed nothing for messages above
one segment. One connection for both directions, and a compact report, would save more, but change the peer protocol.
