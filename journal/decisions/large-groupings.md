# Large groupings, percentiles and join builds

## Problem

The target is half of DuckDB's time on three nodes. On 32 cores the main suite took 1.09 of it. Large groupings took 1.4 to 2.5 times
DuckDB's time, and percentiles 2.5 to 3. Their profile was flat: no function had over 6%.

## Roofline

A row that changes nodes is packed, copied four times between buffers and the socket, unpacked, and hashed on both sides. DuckDB does
none of the copies. Its rows of one session are also adjacent, while ours are in 12 sources, so its thread tables remove rows where ours cannot.
A cheaper exchange can therefore only approach DuckDB. To beat it, rows must not move, or not be hashed.

## Steps

Scale factor 10 on 32 cores without AVX-512, in ms. Each figure is the median of three alternating runs of two builds, after a restart.
The builds differ by all these changes, so a row names the queries that mainly its own change affects.

| Change | Query | Before | After | DuckDB |
| --- | --- | --- | --- | --- |
| Only the buckets that can reach a top-N are grouped | `top_users` | 124 | 21 | 70 |
| | `top_urls` | 204 | 45 | 99 |
| Lists, counts and bitmaps of values for each group | `distinct_users` | 75 | 17 | 42 |
| | `percentiles` | 170 | 46 | 69 |
| | `median_amount` | 195 | 61 | 65 |
| The sender forms the receiver's partitions | `unique_groups` | 155 | 116 | 88 |
| | `distinct_urls` | 188 | 172 | 84 |
| | `session_gaps` | 183 | 161 | 206 |
| Also a uuid as two longs | `session_histogram` | 166 | 114 | 66 |
| Four texts advance through the DFA together | `regex_classes` | 76 | 60 | 99 |
| Eight symbols per test for an escape | `like` | 32 | 27 | 36 |
| A sum's zero default is summed separately | `numeric_arithmetic` | 42 | 26 | 84 |
| Ascending keys and unique shard keys skip hash tables | TPC-H 18 | about 235 | about 155 | |
| Text equality on a large table keeps a fifth, not a twentieth | TPC-H 21 | about 185 | about 112 | |
| All | Main suite, as a ratio | 1.09 | 0.76 | |

The later build took 0.66 directly after its load. TPC-H's ratio was not measured there, because loading DuckDB exceeded the timeout.

These came afterwards. They rest on profiles of a busy machine, and their own gains in time were not measured:

| Change | Evidence |
| --- | --- |
| Plain loops for the range of longs | See below: 36% of the suite's allocation, and up to 9% of a query's CPU time |
| Expressions reuse their result arrays | A multiplication takes 0.94 ns per row into a new array and 0.07 ns into a reused one. Arithmetic was 22% of TPC-H's allocation. |
| A join table's strings are encoded in parallel | One thread spent 3.3% of query 7's CPU time on it, which is a whole thread of 32. |
| Threads fill their own copy of a small key bitmap | Reasoning: otherwise 16 threads update a few hundred KB atomically. |
| A grouping key from the hash table is computed before the join | `views_by_domain` went from 104 to 59 ms of CPU time per core. |
| A stage's header is cached, and a broadcast input is not streamed | Writing and parsing headers was 0.6% of TPC-H, all of it serial. |

## What failed

- **A Vector API loop for the minimum and the maximum.** Alone it took 0.08 ns per value. In a node it ran with boxed vectors. Only an
  allocation profile showed that; the first table includes its cost. Two separate plain loops took 2.2 ns, and one loop with both
  reductions 0.09 ns with AVX-512 and 1.2 ns without, where branches take 0.5 ns.
- **Forbidding inlining at batch boundaries.** C2 needs 37 CPU seconds per node for a first pass over 64 queries. With 27 `dontinline` patterns it needed 34. Not kept.

## The join that gains 2.5 times from 3 to 12 nodes

No machines were available, so this is reasoning. The share of rows that move rises from 2/3 to 11/12. If moving is the fraction `s` of a moved
row's cost, the gain is `4 (1 - s/3) / (1 - s/12)`: 3.5 at one half, and never under 2.9. The rest was thus not bytes. One machine had up to 22%
steal, which alone turns 3.5 into 2.7. One cost did grow with the nodes: a thread discarded its buffer for a peer whenever its *capacity* reached 2 MiB
divided by the nodes. With 12 nodes, rows of four or more longs could reach that before every message, and the buffer then grew again by
doubling. A buffer now stays unless it retains twice that limit. The join was not timed again.

## What remains

- Groupings by text or uuid without skew take 1.5 to 2 times DuckDB's time. One thread does all socket calls for a peer.
- A join's exchange still encodes and decodes batches of 4,096 rows.
- A `WITH` query that is read twice, `DISTINCT ON`, and a window without `PARTITION BY` finish on the gateway.
- Text columns have no statistics.
