# The partitioned exchange

## Problem

Large groupings, windows and joins finished on the gateway ([grouping-across-nodes.md](grouping-across-nodes.md)), so more
machines did not help. Shard keys had also become hints, which removed TPC-H's co-located joins.

## Options

Only the chosen ones were built.

| Question | Chosen | Rejected, and why |
| --- | --- | --- |
| Stages | All nodes run one plan and push rows. A failure restarts all. | Stored stage outputs restart less, but materialize a join's probe rows. |
| Flow control | A batch is acknowledged once it is reserved, spilled or consumed. | Acknowledging only consumption deadlocks with two exchanges in one pipeline. |
| Shard keys | Each query shares its key sets, and moves only repeated keys. | A cached proof that the sources are disjoint is invalid after any insert, and one moving tenant disables it. |
| Small groupings | Start without the exchange, and stop at 50,000 groups. | Estimates: text columns have no statistics. |

## Scaling

Machines of 4 cores, with 200 million rows of the main benchmark in 48 sources, no shard key and no changes. The groupings
have 100 million groups, the join is of 100 and 40 million rows, and the window is over 40 million. Medians in seconds of 3 to 8
runs after the first.

| Build | Machines | Integer groups | Text groups | Join | Window |
| --- | --- | --- | --- | --- | --- |
| `b6c94c73` | 12 | 1.84 | 2.97 | 1.28 | 0.96 |
| With narrow integers (`aff54f98`) and streaming partial aggregates, within a minute of the load | 12 | 1.10 | 2.54 | 1.11 | 0.69 |
| | 3 | 2.69 | 8.37 | 1.99 | 1.38 |
| | Ratio | 2.4 | 3.3 | 1.8 | 2.0 |
| `6f1466d2`, one to two minutes after the load | 12 | 0.86 | 2.33 | 0.90 | 0.53 |
| | 3 | 2.88 | 8.98 | 2.24 | 1.67 |
| | Ratio | 3.4 | 3.9 | 2.5 | 3.1 |

A node sends (N - 1) / N² of the rows, so a query that the network limits gains at most 2.9 times. On 12 machines, 13 to 27%
of CPU time was in the kernel, and the slowest machine, with up to 22% steal, was idle a quarter of the time while the others
were idle about half. Shares of the keys by node speed are the next step for the join.

With one of 12 nodes killed, the text grouping took 4.3 s instead of 2.7 s, with the same answer. In the last build the first query
after each load took over 20 s. The probable cause, a plan made before the first statistics arrived, was not confirmed. The
planner now waits up to 1 s for those.

## Smaller changes

| Change | Result |
| --- | --- |
| Windows of 256 KiB or 8 MiB instead of 2 MiB, or messages of 16,000 rows instead of 4,096 | No difference beyond the noise. Not kept. |
| Exact bitmaps up to 1,024 bits per key, sent as distances (`b8cf558f`) | Query 10 at scale factor 2 sends 0.46 MB instead of 1.6 MB. Bloom filters fell from 10% to 1% of TPC-H's profile. |
| Reading slots and keys ahead, in a text join's build and probe | Those parts fell from 33% to about 27% of the profile, with no clear gain in CPU time. Not kept. |
| Skipping a Bloom filter that most rows pass (`6f1466d2`) | It was 17% of the profile of a join on sparse keys. The gain in CPU time was within the noise. |
| An exchange from a tenth of the threshold, for a filtered large table (`1954510a`) | Queries 10 and 16 went from 448 and 309 ms to 322 and 163 ms, together with other changes. |

TPC-H at scale factor 10, with 3 nodes and 12 sources on one 8-core machine, took 0.83 of DuckDB's time before that last change
and 0.97 after. Livemirror was 8% faster in the second run, and DuckDB 21%. The target of 0.5 is missed. The profile is flat, and
the remaining planning error is the selectivity of text filters: query 21 builds a hash table of half of `orders`.
