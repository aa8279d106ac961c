# The stages of lag

## Problem

`system.sources` could only tell replay from everything before it. Each [investigation of the tail](lag-tail.md) needed a patched build.

## Options

Only the last was built. The others failed on paper.

| Option | Flaw |
| --- | --- |
| Subtract the received, saved and applied watermarks in a report | A report is sent just after a batch is applied, when all three are equal. Steady lag would all count for the sender. |
| Time the batch that ends each wait | It says nothing during a stall. Gateways also decode only the newest report, so they would miss the one with the spike. |
| A histogram for each stage on each node | A slow replica, sync or source that holds no snapshot back counts as much as one that does. |
| **The last applied batch's durations, and the stage that the next batch is in** | A batch that is stuck in the network counts for the sender until it arrives. |

The chosen parts always add up to the lag. A replica adds seven variable-length numbers to its report, and a gateway samples the slowest source
when a query takes a snapshot, at most every 10 ms. A report that is not urgent is now sent after 10 ms instead of 100, or a stalled sync would show as a silent sender.
Pauses come from a thread that sleeps for 5 ms at a time, which also sees a stopped process or virtual machine.

## Cost and checks

With 24 sources, `LagTracer.updateTrace` had 0.9% of the log thread's samples, and the pause thread used 0.005 cores on each node.

The first simulator test expected slow disks to show as `sync`, and got a third of that. Its send window is only a few kilobytes, and the test
passes with heartbeats alone: once the window is full, the wait is in the sender. So in an overload, look for the largest stage after `sender`.
