# Reports in one hop

## Problem

On 24 machines with a round trip of 3 ms, the report was the largest stage of lag. It took three hops, waited for a tick and for stragglers, and depended on aggregators that were
sometimes the slowest machines. Clients used 21 of the nodes as gateways, so sending directly to a few gateways would not have helped.

## Options

| Option | Packets that a node sends for 250 reports a second | Why, or why not |
| --- | --- | --- |
| Each node to each gateway | 250 times the gateways | Chosen for up to 12 nodes. One hop, and no third node on the path. |
| An aggregator that changes with each tick | About 1,000 at any size | Two hops, a wait for stragglers, and a burst on one node. Not built. It is the next one to try above 12 nodes. |
| The gateway asks before each query | 1 for each query of the cluster | It lowers the lag at a query's start only by starting later. |
| Two planes of aggregators, as before | Up to 2,000 | Kept above 12 nodes. |

## When a report leaves

A fixed tick sends the first change of a burst at once, and makes the last one wait, although only the last one moves a snapshot. `ReportPacer` therefore sends once the advance of the node's lowest
watermark and the time since the last report add up to two ticks. The tick is 200 µs for each neighbor, so a node sends at most 5,000 reports a second.

In the simulator, with 12 nodes, 1.5 ms for each hop and a third of the nodes paused, a gateway is less than 3 ms behind the replicas on average (`LargeClusterTest`).

## Direct reports on 24 machines were a wrong guess

The first build reported directly on up to 32 nodes, on the guess that a packet costs 30 to 50 µs. In the full-size run of 00900c73 it cost about 100 µs: tunnels took 1.0 core of each node at 8,000
packets a second, against 0.6 for release 0.6.0. The nodes were busy on 3.3 of 4 cores, and the median lag was 48 to 60 ms, against 30. That run began with a backlog and had a new scheduler of scans too, so the reports'
own share is unknown. The limit is now 12 nodes, and the property `livemirror.maxDirectReportNodeCount` raises it. No run has compared the two topologies on one build.
