# Operators for ordinary analytic queries

## Problem

Only TPC-H and the main benchmark had been tuned. The 42 queries of `livemirror queries`, on 17 million skewed, text-heavy rows
and three nodes of one 8-core machine, took 3.3 times as long as in DuckDB, and up to 43 times.

## Roofline

A row of a large grouping must be hashed and probed once, and two thirds of the rows must be copied into and out of a socket.
For a 16-byte key that is an estimated 60 ns on this machine, where even `sum[group] += value` takes 3 to 5 ns. DuckDB, with no network, takes
105 to 130 ns. We took 480 to 710 ns, and now take 190 to 220. The rest is flat: about 15 passes over each row, none above 7%.

## Steps

Time relative to DuckDB, by geometric mean. Each row includes those above it, and single runs differ by about 10%.
The steps reuse one early measurement of DuckDB per machine. It was about 15% slower than in the final runs, which give 0.86 and 0.89.

| Step | All queries | Worst | Examples, in ms |
| --- | --- | --- | --- |
| Start | 3.31 | 43 | |
| Kernels on bytes, the DFA, wide numerics as longs, native partitions, streaming partial aggregates, hash-partitioned windows; also the exchange and the top-N filter | 1.14 | 6.9 | `json_group` 4,675 to 581; `running_total` 1,302 to 180; `unique_groups` 1,231 to 401; `rollup` 305 to 65 |
| Small dictionaries survive exchanges; a scan for each `DISTINCT` argument; selection instead of sorting; time buckets | 1.06 | 3.3 | `distinct_by_country` 310 to 187; `several_distincts` 1,862 to 652; `hour_of_week` 63 to 37 |
| No throttle without replay; bulk decoding; also packed numerics and compressed text in files | 0.93 | 3.0 | `monthly_revenue` 71 to 33; `like_several` 87 to 168, from the compression |
| Partitions by the upper hash bits; vector search for separators; dictionaries in join tables | 0.80 | 2.2 | `top_sessions` 441 to 326; `split_host` 393 to 275; `category_revenue` 477 to 207 |
| One literal search per batch; prefetching and no zeroing of native blocks; sparse direct indexes | 0.72 | 1.8 | `top_sessions` 326 to 273; `rollup` 59 to 39 |

Eighteen further queries served to find slow fallbacks. `concat` went from 1,201 to 243 ms, `string_agg ... ORDER BY` from 477 to 235,
a running sum of doubles from 478 to 203, and `ntile` over five partitions from 3,492 to 1,574.

## What failed

- **Summing the CPU time of live threads.** It showed 0.45 of DuckDB's when wall time showed 1.14, because a query's first thread often
  ends with it. Only process totals and idle machines were used afterwards.
- **One hash for partitions and tables.** All strings of a partition had the same low 7 bits, and used one slot in 128.
- **Blaming the throttle for everything.** Nodes on one machine did yield to each other's scans, but that was a fifth of the cores, not half.

## What remains

- Large groupings hash a key up to five times and copy it about six times. Partitioning once at the sender, and shipping blocks
  with their hashes, is the next step ([large-groupings.md](large-groupings.md)).
- A window without `PARTITION BY`, or with a few partitions, evaluates on one thread each: about 3 times DuckDB's time.
- Dividing numerics gives PostgreSQL's 16 to 20 digits in 128-bit arithmetic. DuckDB uses doubles, and is 2 to 10 times faster.
- A thread's hash table, a window's current partition, and the rows of `string_agg` and percentiles are reserved, but still on the heap.
