# Watermark traffic and short queries

## Problem

On virtual machines a packet costs about 150 µs of CPU. Every node reported its watermarks to every gateway over one-way
connections, and paused 0.4 ms per peer between reports, which is 40 ms on 100 nodes. A stalled node delayed each query that
had a fragment on it by up to 600 ms.

## Measurements

Each row is one run of the default benchmark at 2 M changes/s, with 50 M rows and 60 s after the warm-up, on shared AMD EPYC
virtual machines. The log still passed through its leader, whose stalls set the p99. Single runs differ by more than most of these
steps do, so only the packet rates are firm. Times are in ms. Ranges are over 10 s intervals, from runs that were cut off before
their report. Packets are those that a sampled node received each second.

| 6 nodes of 8 cores; each row adds to the one before | Packets | Lag p50 | Lag p99 | Age p99 | Probe p99 |
| --- | --- | --- | --- | --- | --- |
| Start | 10,100-10,400 | 17-24 | 32-299 | | 40-156 |
| Two-way shared connections | 8,000 | 20-22 | 36-72 | | 36-102 |
| The new exchange, which is direct at this size | 7,600-7,900 | 18-23 | 34-107 | | 49-502 |
| Hedges, and caches on both replicas | 7,900-8,200 | 17 | 54 | 81 | 39 |
| Ring placement, batched leases, small queries in the foreground | | 20 | 54 | 91 | 55 |
| The clock's snapshot, in place of the previous row | | | | 90 | 92 |

| 24 nodes of 4 cores | Packets | Lag p50 | Lag p99 | Age p99 | Probe p99 |
| --- | --- | --- | --- | --- | --- |
| Two-way connections, reports from all to all | 5,600-6,400 | 27 | 57 | 110 | 71 |
| Aggregators and hedges | 3,500-3,900; aggregators 5,100-5,400 | 29 | 61 | 101 | 66 |
| The same with the clock's snapshot | 3,200-4,000; aggregators 5,400 | | | 104 | 111 |

## Choices

**Aggregators, not the clock.** With the clock's snapshot, a gateway takes its time minus 15 ms, and each replica waits until it
has applied that. The benchmark then prints a p99 lag of 14 ms and passes, which means nothing: a probe that waits is judged by
its age at the reply, and that was no better. Its probes were slower. It also cannot replace the reports, because only a query
that reads all its sources before its first row proves its timestamp. The unchanged packet rates suggest that the few other
queries kept the reports flowing. It is in the commit "Add snapshots from the gateway's clock, behind a system property".

**Groups, not two aggregators for all.** One aggregator of 96 nodes would handle 38,000 packets a second at a 5 ms tick. Groups
cost a third hop, so on 24 nodes they save a third of the packets and no lag. The guess had been a gain in lag too. The tick
grows with the square root of the node count; 96 nodes were not measured.

**Hedges relative to the other fragments.** A fixed 10 ms would hedge most dashboards, whose median is 20 ms. No run here had a
stalled node.

## A new cluster's first seconds

About 900 probes timed out in the first 20 s. The guess was that compilation took all cores, but the nodes were 50 to 85% busy.
Every query slower than 200 ms took a lease, and visiting the leases was about a fifth of the log thread's samples. A cold probe
can also exceed the 5 ms of CPU time after which it waits behind scans. Errors fell to 34 with hedges, and were 53 after both
of those were changed too, with the first interval's median probe at 80 ms instead of 300 to 2,000. Dashboards still take up to
12 s during the first 20 s, so the target of 5 s is missed. Running the scan path on synthetic rows at the start was not tried.
