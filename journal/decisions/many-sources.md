# Many sources on one node

## Problem

A batch costs a node about 13 µs on the log thread, 15 µs of validation and 50 µs of replay, whatever its size. 1,000 sources on a tick of 4 ms would need three log threads.

With 1,000 sources on six busy cores, a short overload also became a lasting one. The lag reached 45 s, and the log thread's profile was full of elections. A cycle took every queued frame, so
a leader's heartbeats came late, its followers campaigned, and their senders repeated their batches.

## Changes

| Change | Why |
| --- | --- |
| The node names an interval in its keep-alive (`BatchInterval`). | The client used to count its own writers, which misses a fleet with one sender for each shard. |
| A sender's interval also grows with its unsaved batches. | An overload must lower the cost of a change. |
| One interval in 32 is shortened at random. | Deferred sources stay in step otherwise, and their burst adds to the lag. |
| A cycle takes at most 512 messages of senders (`FrameQueue`). | The peers' messages pass a backlog of frames. |
| Groups tick in up to 32 slots (`TickSlots`). | A tick takes about 11 µs, so 1,000 at once stopped the log thread for 11 ms. |
| A batch with the current definitions skips their checks on the log thread. | `checkBatch` fell from 6% of that thread to under 2%. |
| Replay reads its CPU time only after a long task. | The system calls were 6 to 8% of replay with many sources. |

The benchmark's generator used to send a batch after 10 ms whatever the client said, and to cut a backlog into batches of 20 ms. A slow source's batch may now grow to about 256 changes.
At 48 sources and the target rate, only the two idle sources are that slow.

## Rejected

| Option | Why |
| --- | --- |
| An interval that follows the measured rate of batches | Senders round it up to their tick, so it would oscillate around a multiple, with the lag of the longer interval and the cost of the shorter. |
| Heartbeats without a log entry | A later transaction's timestamp is raised above the watermark, so every member needs it durably. At 500 changes a second and 28 ms, 97% of the batches have changes anyway. |

## What still stands in the way

These are single runs of 25 s on 32 cores of a shared host, with 50 million rows, all clients and a profiler, and every change above. The figures of threads are cores, summed over three nodes.

| Sources, changes a second | Lag p50; p99, ms | CPU seconds per million | Queries | Replay | Validation | Log | Files | Collector |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 48, 3.5 M | 6.6; 16.3 | 4.09 | 2.8 | 4.9 | 1.7 | 1.9 | 0.8 | |
| 48, 5 M | 10.3; 50.3 | 3.86 | 4.2 | 7.2 | 2.2 | 1.8 | 1.5 | |
| 200, 3.5 M | 71; 283 | 5.96 | 6.3 | 5.9 | 2.0 | 1.8 | 1.6 | 2.0 |
| The same, with nodes that ask for 11 ms between batches instead of 6 | 61; 252 | 5.79 | | | | | | |
| 1,000, 0.5 M | No result within 150 s | | | | | | | |

The host withheld cores during both runs with 200 sources. The build before these changes had 32; 74 ms with 200 sources, and 210; 1,103 ms with 1,000, in other runs. So **no gain with many sources is shown**.

With 200 sources the nodes' cores are saturated, and not their log threads. Of the 6.5 cores that the sources add, 3.5 go to queries, 1 to replay, 0.8 to files, and most of the rest to the collector. The queues had already lengthened the intervals in both runs, so the second says little.
One log for each group of sources would therefore probably not make 200 sources pass, unless the group also shared its tables. It was not built. At 1,000 sources the log thread is a limit too, by the costs above.
