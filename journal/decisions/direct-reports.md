# Reports in one hop

## Problem

On 24 machines with a round trip of 3 ms, the report was the largest stage of lag. It took three hops, waited for a tick and for stragglers, and depended on aggregators that were
sometimes the slowest machines. Clients used 21 of the nodes as gateways, so sending directly to a few gateways would not have helped.

## Options

| Option | Packets that a node sends for 250 reports a second | Why, or why not |
| --- | --- | --- |
| Each node to each gateway | 250 times the gateways | Chosen for up to 32 nodes. One hop, and no third node on the path. |
| An aggregator that changes with each tick | About 1,000 at any size | Two hops, a wait for stragglers, and a burst on one node. Not built. It may suit 100 nodes. |
| The gateway asks before each query | 1 for each query of the cluster | It lowers the lag at a query's start only by starting later. |
| Two planes of aggregators, as before | Up to 2,000 | Kept above 32 nodes, where a direct report would wait longer for its tick than three hops take. |

## When a report leaves

A fixed tick sends the first change of a burst at once, and makes the last one wait, although only the last one moves a snapshot. `ReportPacer` therefore sends once the advance of the node's lowest
watermark and the time since the last report add up to two ticks. The tick is 150 µs for each neighbor, so a node sends at most about 6,700 reports a second.

In the simulator, with 24 nodes, 1.5 ms for each hop and a third of the nodes paused, a gateway is less than 3 ms behind the replicas on average (`LargeClusterTest`).
