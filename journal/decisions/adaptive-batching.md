# Adaptive batching

## Problem

Replay pays about 133 µs per batch whatever its size, which is the cost of some 200 changes. Most of it is cache misses on a table's objects, which
[are already overlapped](replay-cost.md). The sender, the validation and the logs also pay per batch. With a tick of 4 ms, 200 sources send 50,000 batches a second, which
is 13 cores on two replicas.

## Options

Only the last was built.

| Option | Why not, or why |
| --- | --- |
| Delay replay, or hold encoded batches in the sender | Batches would share their cache misses, but each keeps its headers, dictionaries, validation and log entry. |
| Defer a heartbeat inside `heartbeat`, and send it from a timer | Unchanged programs would gain. But the builder would need a lock, and to emit the committed part of a batch during an open transaction. |
| A longer fixed tick | It adds lag at every load. |
| `isHeartbeatDue`, which a sender on a timer asks | Chosen. It needs no thread and no new message, and `heartbeat` keeps its meaning. |

A batch is due 50 µs per writer of the client after the last one, or 10 ms after it while that is unsaved, and never later. After a batch of 16 KiB the next is due at once.
With a tick of 4 ms, 48 sources keep their tick while saving takes less, and 200 sources send every 12 ms: a third of the batches, for up to 8 ms of lag.

## A longer interval under load

On 32 cores, the diverse workload at 1.2 million changes a second took 15.3 CPU seconds per million with a tick of 4 ms, and 13.1 with 8 ms. Its p99 lag was 224 and 80 ms. The default one
at 3.5 million had a worse tail with 8 ms, at which all its sources send together. Those are single runs of a12fd227.

So the rule above deferred too few batches, although each deferral already costs the snapshot its 4 ms. A writer that has found an eighth of its last 32 batches unsaved now waits at least
6 ms for all of them. The exemption of 16 KiB applies per 4 ms, because a deferred batch reached that size and was followed by a short one. This rule itself has no full-size figure.

## What is unknown

The gain is **not measured**. On 4 cores, `bench --sources 200 --rows 1000000 --rate 100000 --memory 2g --no-queries` gave no wrong answer, but its probes timed out.
Senders with one process per source adapt only to unsaved batches, and the PostgreSQL connector does not use the rule. A hint from the nodes would cover both.
