# Lag on 100 nodes, and zones

## Problem

One run of 0.3.0 on 96 nodes with 200 sources had a p99 lag of 111 to 137 ms, for an unmeasured reason.

## Reports, in the simulator

Simulated time shows the protocol's own delay, without any CPU cost. Senders sent a heartbeat every 4 ms, and every node was subscribed. The figure is the median age of
a gateway's snapshot minus that of the slowest applied watermark.

| Nodes | Sources | One-way delay | Before (ms) | After (ms) |
| --- | --- | --- | --- | --- |
| 6 | 48 | 0 to 1 ms | 1.3 | 1.3 |
| 24 | 48 | 0 to 1 ms | 5.6 | 3.4 |
| 96 | 48 | 0 to 1 ms | 14.7 | 5.1 |
| 96 | 200 | 0 to 1 ms | 16.3 | 5.0 |
| 96 | 48 | 0 to 3 ms | 16.1 | 9.3 |

So the delay followed the nodes, and not the sources. A report waited for a tick at each of three hops. Now members send at ticks of the wall clock, aggregators forward as soon as a
tick's reports have arrived, and the two planes are half a tick apart. The packet rate is the same.

| Rejected on paper | Why |
| --- | --- |
| Fixed offsets between the hops | They must match the network's delay, which differs tenfold between deployments. |
| Forwarding once every input has sent again | It can lock into a phase in the middle of the burst, and then adds a whole tick. |
| A shorter tick | An aggregator already handles 4,000 packets a second. |

## Silent nodes

Every node used to ask a silent one directly, so a node that had stalled for 400 ms then had 95 neighbors. Now only the aggregators ask, and a member without aggregators joins the next group's.
An intermediate build kept such links forever, because each side subscribed to whoever sent to it. A node now subscribes only to those that it needs.

## Zones

Placement already put a source's members in three zones. But aggregators were the first two ids of each group, so the loss of a zone cut both planes until the 400 ms timeout.
Each plane now lies in one zone. The ring interleaves the zones, so a node has four log peers also where each zone has a block of ids.

## Questions for real machines

1. Which stage holds the lag on 96 machines, whose packets cost CPU time and of which some are always slow? One machine cannot run 96 nodes at this rate.
2. Does the loss of a zone, with 2 ms between zones, leave a gap under 100 ms?
3. How soon are queries fresh after all nodes lose power?
