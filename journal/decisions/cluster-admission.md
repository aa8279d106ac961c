# Admission for the whole cluster

## Problem

Each gateway admitted 12 queries of each expensive class, and more while none ended. Sixty clients on three nodes reached 16 of a possible 70 queries a second, and spilled 5.6 GB. With 600, no join finished in 30 s.
Every new text was charged 2 ns for each row of its tables, whatever its filter, and everything above 100 ms shared one class, in which a query once waited 327 s.

A prototype on the same three nodes gave these figures, in single runs:

| Design | Clients | Queries/s | Short queries, p50 / p99 ms |
| --- | --- | --- | --- |
| 0.6.0 | 60 | 16 | 20 / 532 |
| Fixed limits for each class | 600 | 68 | 8,406 / 16,994 |
| Also costs by plan shape | 600 | 67 | 18 / 256 |

Starting unknown queries in the cheapest class collapsed too.

## Design

| Question | Choice | Rejected |
| --- | --- | --- |
| Who counts | One coordinator, to which each gateway repeats its permits | A limit for each gateway, which 24 gateways multiply. A limit on each node, where a query would hold one node's permit while it waits for another's. |
| A slow coordinator | After 20 ms without an answer, a gateway starts two queries of a class by itself. | Starting at once unless the last answer said "full": a gateway with one query in 12 s would never know. |
| Waiting behind much longer queries | A class for each power of ten | Extra permits alone, which caused the 327 s |
| Sleeping or stalled queries | One more permit after 2 s without any, at growing intervals | |
| The cost of a new text | The rows that block statistics leave in a sample of one local replica, times what the plan's shape took for each | The planner's selectivity, which does not say whether the rows are clustered |
| An underestimate | Suspension at the next yield, by a lease of 2 s that the gateway renews | A restart, which repeats the work. A low weight, under which the query's memory would go on growing. |

A suspended query keeps its memory, so under memory pressure it starts again as before, or continues if it has used a second.

The scans that build a new dashboard's cache had eight times an analyst's weight for their first second on each node, on both replicas. Counting them as ordinary scans from 200 ms on, with six at a time in the cluster, [stopped all dashboards at full size](full-size-0.7.0.md), so both were undone.

## Short queries behind joins

On 32 quiet cores, `analyst-mix` with 600 clients reached a throughput ratio of 0.96, but its short queries took 2.1 s at p50 and 14.8 s at p99. They cost 57 ms on three nodes and the joins 490 ms,
so both can fall in the class from 30 to 200 ms on the busiest node. There a short query waited for its role's turn among 500 joins, and behind the first join's memory grant.
Moving the boundary would only fit this mix. The two classes under 1 s now have three subclasses each, and a query ignores the running ones of more expensive subclasses.

These figures are **simulated**: the real `AdmissionQueue`, 600 clients, the measured costs with 25% of log-normal error in the prediction, and 11.1 cores shared equally. *Skew* is the busiest node's CPU time over the mean.
Each cell has the short queries' p50 / p99 in ms, for the whole phase and then after its first 40%. The throughput did not fall.

| Phase | Skew | Before | With subclasses |
| --- | --- | --- | --- |
| 56 s | 1.1 | 236 / 37,378; 110 / 35,851 | 351 / 5,584; 128 / 406 |
| 56 s | 1.4 | 126 / 17,462; 111 / 9,937 | 161 / 7,851; 119 / 147 |
| 56 s | 1.8 | 114 / 8,074; 54 / 1,280 | 136 / 8,392; 77 / 1,794 |
| 187 s | 1.1 | 114 / 32,349; 109 / 21,873 | 127 / 2,279; 122 / 147 |
| 187 s | 1.4 | 63 / 13,671; 56 / 77 | 87 / 3,313; 77 / 100 |
| 187 s | 1.8 | 51 / 3,763; 48 / 64 | 69 / 4,374; 64 / 83 |

No admission can meet the scenario's 500 ms at these costs. Each client sends four short queries on average before its first long one: 137 s of CPU time, which arrive within the ramp of 4 to 14 s, on 11 cores.
The prototype's short queries cost 15 ms. The condition stays, and the report also has the second half's latencies.
A role whose queries cost as much as the joins gets one turn in 500, so the ordinary analysts, who share one role, can still time out. A resource group gives them a share of their own.

## Independent test

`tools/repro/sql/scan_fault_history.py` kills, pauses and slows real nodes, most often the coordinator, and compares each answer with a model. Its clients run scans, joins, exchanges, windows and cursors, with row policies, late sources and concurrent changes.
With two sources, all 497 answers were right, with moved stripes and at least 31 suspended queries. No query timed out, none waited on the idle cluster afterwards, and a role saw only its own `system.query_tasks`.

- With a scan worker too, all 410 answers were right, and one exchange join timed out at 60 s. It was suspended for 25 s, and nodes were killed or paused six times meanwhile, which can each restart its stage. The cause is not proven.
- The first runs tested no stripes: `GROUP BY _source`, and any aggregate of a single small source, keeps a source on one node. They found no wrong answer either.
- Those with one source, one scan worker and 30 clients had timeouts at 60 s. The machine had a load of 150, and the worker's tasks got 14 s of CPU time for 128 s in their slots. A fragment that cannot be striped stays on its worker while the replicas are idle.
- Reading the code found that a repeated plan had no memory grant. It now has that of its shape.
- The rewritten tests had dropped the cases in which an underestimated query starts again or continues. `CostAdmissionTest` has them now, except under memory pressure.

## Open

- The limits are fixed, and were chosen by reasoning from the prototype.
- A suspended query's memory counts against no grant, and only its gateway's memory pressure ends the suspension.
- Shapes are learned on each gateway, and lost at its restart. A gateway without replicas, or with an overflowing S3 cache, assumes that nothing is pruned.
- A grant is the peak at the 100 ms ticks, so a shorter query has none. It decides admission, and is no limit on the query.
