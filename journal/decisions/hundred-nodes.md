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
4. What do 200 sources add on 96 machines, and what rate do they hold?

48 small nodes on one busy machine did not finish their preload, and gave no figure.

## On 96 machines

docs/benchmarks-cluster.md has the results. The run with faults used a build just after 515a62af, and the one without used 48db16c8. No old build ran on the same machines, and they
had less steal than in the old run, so the gain cannot be divided between these changes, the faster write path and the machines.

- The mean stages were: report 15.7 ms, sync 3.6, replay 2.2, network 2.0, sender 1.7 and admission 0.4. Their sum exceeds the clients' median of 21 ms, because the bound counts each hop as a round trip.
- A member received 1,400 to 2,900 packets a second and an aggregator 3,200 to 4,500. Nodes used 0.8 to 1.7 of 4 cores with the tunnels, and a log thread at most 0.25.
- **Not built:** reports as differences, and a tree for a query's fragments. Whole reports cost an aggregator about 11 MB/s, and a probe of 48 sources took 9 ms at the median, so neither limits the lag with 48 sources.
- The faults were five kills and five pauses of 10 s, of aggregators, gateways and both replicas of the busiest source. One gap of 126 ms came 10 to 20 s after a node had resumed, for an unknown reason.
- The store's machine filled its 50 GB around the end of both 10-minute runs. Early in one, 43% of its bytes were deleted objects. Its end state was not examined. A run uploads about 44 GB besides its preload, so a store that does not compact fills that disk. In a `soak` of 5 minutes on three local nodes, the objects stayed between 81 and 105 MiB while about 600 MB were uploaded.

One run with 200 sources, of b800148e on other machines, is void: the generators had 8 to 42% steal, and the first started late, because creating the sources and preloading took over 90 s.
It kept up with 3.5 million changes a second, at a median lag of 43 to 45 ms in its last 30 s. The mean report stage was 34 ms and a probe's median 25 to 32 ms, so repeat it on quiet machines before
ruling out reports as differences. No higher rate was tried.

## Zones and power, on nine machines

These used b800148e, and one node had 33% steal. After the power loss, processes took 7 to 10 s from the start of the fault to their first log line, 2 to 6 s more to read their logs, and
11 s or more to restore and catch up, while they compiled on about 3 cores each.

## 200 sources on three nodes

They still fail at 3.5 million changes a second: a8b630bf had a lag of 73 ms at the median and 242 at p99, at 6.3 CPU seconds per million, on saturated cores. At 400,000 a second, a node used 2.8 cores:
queries 25%, replay 22%, the log thread 16%, the collector 11% and validation 10%. No method had 3%, and the leading ones were cache misses on a source's objects.

Reports are now updated in place, and backlogs are compared at a bounded rate instead of at each event, which was quadratic in the sources. Neither gain was measured.
