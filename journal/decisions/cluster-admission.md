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

The scans that build a new dashboard's cache had eight times an analyst's weight for their first second on each node, on both replicas. They now count as ordinary scans from 200 ms on, and six run at a time in the cluster.

## Open

- The limits are fixed, and were chosen by reasoning from the prototype.
- Shapes are learned on each gateway, and lost at its restart. A gateway without replicas, or with an overflowing S3 cache, assumes that nothing is pruned.
- A grant is the peak at the 100 ms ticks, so a shorter query has none. It decides admission, and is no limit on the query.
