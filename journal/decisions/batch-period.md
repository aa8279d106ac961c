# A common period for batches while cores are busy

## Problem

In the full-size run of 00900c73, a node of 4 cores was busy on 3.3, lost 0.2 to the host, and sent 8,000 packets a second. A packet costs about 100 µs of CPU time there, so tunnels took 1.0 core, and scans starved.
Up to 5,000 of those packets were direct reports, which [are now limited to 12 nodes](direct-reports.md). Most of the rest follow the number of batches: three frames, four or five notices and two statuses for each.

## Options

| Option | Why, or why not |
| --- | --- |
| Fewer batches while cores are busy | Chosen. It lowers frames, notices, syncs and replay tasks together. |
| The same through the existing interval | Sources would alternate ticks. Every tick would still have frames and syncs, and the oldest watermark would be 4 ms older instead of 2. |
| Longer waits between statuses | A sender takes four unsaved batches for an overload, and 16 ms without progress for a failed member. |
| Fewer notices to the member that only logs | It learns from them that its own connection has stalled, which matters while a replica is down. They are already limited to one in 10 ms. |
| A timer in the log thread | It [added 2 ms and saved no CPU time](no-timers.md). |

A node asks for a period of 8 ms once its mean share of idle cores over about 2 s is under 20%, and until it is above 35%. A client obeys a majority of its nodes, so one slow node delays no source.
It then sends at most one batch of each source in each period of its wall clock, unless that source's batches reach 48 KiB. The main run on 32 cores leaves over 40% of the nodes' cores idle.

## Measurements

These are scaled-down single runs on four cores that other programs kept busy. A counter in the transport gave each node's socket writes a second, without TCP's acknowledgements.

| Run | Period | Batches received | Frames received | Notices alone | With a report | Reports alone | Statuses | Fragments |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 3 nodes, 6 sources, no queries | None | 1,500 | 374 | 826 | 5 | 14 | 224 | |
| | 8 ms | 750 | 232 | 539 | 4 | 15 | 200 | |
| 6 nodes, 12 sources, all clients | None | 684 | 206 | 198 | 320 | 530 | 120 | 137 |
| | 8 ms | 668 | 183 | 205 | 291 | 675 | 137 | 209 |

The period halves the batches of a cluster that keeps up, and removes 29% of its writes. The six nodes were overloaded, and most probes timed out in both runs. Their queues had already halved the batches, so the period gained nothing.
Direct reports were their largest kind, and do not yet slow down when cores are busy.

## What stands in the way

Its effect on lag and CPU time is not measured, and no run on 24 machines has compared it on one build. In the overloaded run above, each generator sent about 1,300 packets a second for three sources, so its queues had already lengthened the intervals. The period keeps that rate once the queues are gone, and will not shorten such an overload by much.
