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
