# Scan and aggregation kernels

## Problem

Uncached scans must be twice as fast as DuckDB. One core reads about 13 GB/s here, so a query over 4 to 7 bytes per row
cannot exceed 2 to 3 billion rows/s. Everything else is the cost per selected row.

## Choice

Filters produce a bitmap per block. Selected values are decoded into ordinary batches, which are filled across blocks, and
aggregation is a separate operator with one loop per function. A fused or generated loop was not built: batches already
beat the query-specific prototype's 680 M rows/s, and generated code would be compiled for every new analyst query.

## Measurements

Million rows/s on one core of a shared AMD EPYC (Zen 5) virtual machine, from a throwaway program over mapped files with
19% of the rows deleted. Each figure is the best of at least 8 runs in one JVM. The machine's load varied, and unchanged
code differed by up to 25% between JVMs, so only large steps are significant.

| Version | Filter, count | 12% selected, 24 groups, nullable sum | 62% selected, 120 groups, sum and max | Two sums, no filter |
| --- | --- | --- | --- | --- |
| First | 6,190 | 640 | 211 | 300 |
| Compress before widening; one overflow check per batch; null flags read as bytes | 5,480 | 687 | 221 | 424 |
| Null flags and dictionary translation with vector instructions | 6,100 | 938 | 320 | 596 |
| Final, on a quieter machine | 7,660 | 1,166 | 410 | 639 |
| With `-XX:UseAVX=2`, under load | 3,080 | 397 | 129 | 209 |

Through SQL on one node with 4 shared cores, by profile samples per query, which vary less than the time:

| Change | Query | Before | After |
| --- | --- | --- | --- |
| Masked sums and counts for up to 8 groups. A row no longer waits for the previous row's store. | TPC-H Q1, scale factor 2 | 304 | 184 |
| Thread tables stay at 30,000 groups unless a sample shows that keys return; partitions are presized | 3 M groups in key order | 620 | 400 |
| The same | 1.6 M groups in random order | 2,170 | 1,960 |

| Change | Query | Before | After |
| --- | --- | --- | --- |
| The top-N threshold applies to blocks with nulls | `top_parcels`, 14 M rows | 23 ms | 9 ms |
| String equality on stored bytes | `tracking_code = '...'`, 14 M rows | 57 ms | 26 ms |
| Rows bypass a table that does not reduce them, and a partial step then skips its merge | 14 M distinct strings | 1,450 ms | 920 ms |
| The same | `count(DISTINCT order_id)` by status, 12 M pairs, spilling | 1,660 ms | 1,440 ms |
| Percentiles count each distinct value beside the data first | Median weight by status, 14 M rows | 2,030 ms | 320 ms |
| The same | Percentile of all weights | Out of memory | 29 ms |
| Short strings inside the hash table, and slots loaded ahead | 90,000 text groups | 16 M rows/s | 33 M rows/s |

## The first query

Vector API code is about a hundred times slower until C2 has compiled it. Milliseconds for the first run of eight queries
over 5 M rows, which take 100 ms together when warm:

| Option | Total |
| --- | --- |
| Default | 1,600 to 1,690 |
| Kernels are not inlined | 1,550 to 1,560 |
| Also compiled at a twentieth of the usual thresholds | 1,000 to 1,090 |
| Also `BackgroundCompilation=false` for them | 1,010 to 1,040; not kept |
| Not inlined, low thresholds, and run at start-up for 0.6 s of CPU | 350 |

The start-up run was not awaited, and on a busy machine its kernels stayed in the C2 queue for over 20 s, because the queue prefers
methods that are called often and an uncompiled kernel is slow. A restarted node now waits up to 10 s for it. With 8 M rows on 8
cores, `cluster start` took 8.5 s, the first query 154 ms and the second 41 ms. On 4 cores that other work saturated, the timeout
expired and the first query still took 4.5 s.

## What failed

- **Software prefetch.** The compress kernels wait for memory at about 8 GB/s. Touching one byte per page of the next 16
  blocks lost 5 to 35%. Touching every cache line of the next 4 gained up to 17% in one run and nothing in another.
- **Trusting the profile of inlined kernels.** It blamed one widening loop, then the next loop after each change. Timed
  alone, each took 100 ns per block. With inlining off, the time was the first access to the block's memory.
- **`flag ? 0 : 1` for null flags** compiled to a branch that random nulls mispredict.
- **Masks on 128-bit vectors of longs** ran at 55 M rows/s for the two sums, against 211 for the scalar loop now used there.

## Left open

Grouping into millions of groups costs 250 to 400 ns per row through SQL. A text key is hashed again at every step, even if it
has few values, and partial states are partitioned once beside the data and again on the gateway.

## Against DuckDB

`bin/livemirror bench --scenario scan-comparison --rate 1000000 --rows 100000000 --duration 20s --warm-up 15s` on a quiet
32-core AMD EPYC machine, at commit 3721018: the geometric mean of the 13 queries is 2.88 times DuckDB's speed when idle, and
the lowest is 1.53. Under the change load they take 1.55 times their idle time, which misses the goal of 1.2.

Most of that was contention for cores. With 12 cores reserved for query threads in both cases, the factor is 1.16 (c1aa4d6, one run
with `--duration 21s --warm-up 9s` on a machine without AVX-512). The earlier figure also timed the queries' first runs, before
they were compiled.
