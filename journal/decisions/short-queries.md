# The fixed cost of a short query

## Problem

A probe took 3.6 ms of CPU time in a cluster, and the aim was a fifth of that. With indexes, a lookup spends a tenth of its time on its rows. The aim was missed.

## Changes

The figures are from four cores of a busy machine, so they are shares of a profile, or from processes that ran side by side.

| Change | Gain |
| --- | --- |
| A fragment whose literals differ sends a cached template and the literals. It was encoded, hashed and decoded each time. | The codec fell from 8.9% to under 1.3% of a node's samples in text lookups. |
| A plan that has been cheap runs on its session's thread. | Two thread switches less. A probe on one node, between 20 and 80 s: 1.31 to 1.19 ms. |
| The packages that run once per query are compiled after a tenth of the calls. At 70 probes a second, 5,000 calls take over a minute. | Probes on one node: 11.0 to 8.1 s of CPU time in the first 100 s, and 1.01 to 0.87 ms each at their end, with no more compiler time. |

The last trial also covered all of `execution`. `bin/node.options` leaves out its operators and kernels, whose code should be compiled from a full profile.

A session's thread cannot regain a lowered priority, cannot wait for its own client, and must not hang on a disk. In those cases the query is cancelled before it has
delivered a row, and starts again on a query thread, as do its next 64 runs.

## What remains

The profile is flat: no Java method has over 4% of a query's samples. Context switches have 15% of a node's, and interface calls 4%. A lookup still passes six threads in two
processes, because any source can have its key. Not tried: running a lookup's fragment on the network thread, and a prepared pipeline that skips the general executor.

## Failure

Whether a plan may be repeated was first computed when its cost was recorded. That visits expressions, which throws in a cancelled task, so a failed first run was never removed from its gateway.
