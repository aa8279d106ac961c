# Idle cores beside waiting scans

## Problem

[With 3 billion rows](../full-size-0.6.0.md) on 24 machines of 4 cores, scans of 0.1 s took 8 s under load while two fifths of the cores were idle. Thread dumps had 605 threads in
`SlotPool.acquireSlot`, most of them on the two nodes with 26 to 38% CPU steal. Nothing recorded where one query's time went.

## What reading found

The first suspect was `SlotThrottle`. Its arithmetic does not explain a factor of 70: on 4 cores it grants at least 1.5, and the analysts needed 0.4 on each node.
These are the mechanisms that the code had. Their shares of the 8 s were not measured, because 0.6.0 records no waits.

| Mechanism | Change |
| --- | --- |
| Scans that read the same cold columns changed slots at every yield, which is every 0.5 ms, and roles every 3 ms. A slot is unused from its grant until the thread wakes, which takes milliseconds when the host must first schedule a halted virtual core. The more cores are idle, the more often that happens. | Shared scans alternate after 2 ms and roles after 10 ms. While requests wait beside idle cores, the pool grows to three slots per core. |
| A role's scans ran by deadline, with an age credit of 1/32. Two that started 0.5 s apart swapped slots every 10 to 16 ms, so all finished late, and each node in another order. | The order is strict: magnitude of CPU time, then the query's start on its gateway. A request that has waited 0.5 s gets 20 ms. |
| Under steal, replay's tasks are late with or without scans, so the headroom of 0.9 cores stayed idle for nothing. | Only delay above twice that of intervals without scans counts. |
| Each fragment spent 2 ms on one thread and 5 ms in the foreground, whose thread it then lowered for good, so that the next needed a new one. | The request carries the query's expected cost, in six unused bits. A long fragment starts in the background with its helpers. |
| The CPU time between the last yield and a disk read was lost, so a cold scan looked cheap. | It is counted before each wait. |

A node that has less CPU time than its share of the scans needs builds an unbounded queue under any order. Only [moving the work](pulled-stripes.md) helps there.

## Rejected

- **No throttle.** [It was tried](query-scheduler.md#sixty-scans-beside-the-change-load), and raised p99 lag to 257 ms with three nodes on one machine.
- **A deadline of the query's start plus a multiple of its cost.** It needs no rule against starvation, but a query of an hour would in the end precede every short one.

## Where the time goes

`system.query_tasks` has one row for each task, with the time of each mechanism above in its own column.
On a machine with a load average of 200, the fragments of `analyst-mix` on one node computed for 2.5 s, woke up for 26 s, were preempted in their slots for 89 s, and queued for 268 s.
So a long wait for a slot can mean only that the holders get no core.
