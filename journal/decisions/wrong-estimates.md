# Joins that survive a wrong estimate

## Problem

Two `LIKE` filters that kept all 1.5 million rows were estimated to keep 0.25% of them. The planner broadcast those rows, and the join failed with
`54000` at 256 MiB (bug L2). A four-table join on the tables of `livemirror queries` failed with `53200` for the same reason.

## Options

| Option | Verdict |
| --- | --- |
| Plan again with the observed count | Not built. An earlier branch of a `UNION ALL` may have returned rows, so a second mechanism would still be needed. |
| Stream a broadcast of any size | Not built. Every node would still index the large input. |
| Rewrite the fragment when its broadcast overflows | Chosen. The fragment has output nothing yet, and its snapshot stays. |

The rewritten join has exchanges, and so already chose between replication and partitioning from observed rows. It now also reads up to half as many rows of
its other input, and swaps the two if that input ends. Reading all of it could fill the spill space if both estimates were wrong.

Exchanges move probe rows, which is invalid below a co-located join or a grouping that relies on a partitioning. Such a fragment runs on the gateway, source by source where
it is co-located. Its broadcasts are materialized first, because a `LIMIT` or a volatile call could give each source other rows.

## Measurements

TPC-DS at scale factor 1, 3 nodes on 4 cores of a shared machine, before there were samples: query 27 went from 470 to 252 ms, and query 7 from 156 to 120 ms, both in the
nodes' third run. Query 38 went from 158 to 280 ms: the fallback discards the rows that it has gathered. It is a safety net, and no substitute for estimates.

## What went wrong

A failed parallel loop throws its exception in the loop's other items too. A sibling broadcast's own gather could therefore catch the overflow of the enclosing one. This was found by reading
`ParallelLoop`; the exception now names its gather.
