# Grouping and TPC-H across nodes

## Problem

On three nodes, TPC-H at a small scale factor and groupings with millions of groups were slower than DuckDB.

## Where the time goes

Scale factor 1 on 4 cores of a quiet machine, the median of 9 runs, in ms. The clusters ran at the same time on different
cores, once each. Three nodes had 12 sources, and one node had one.

| Query | Groups | 3 nodes, 0.1.0 | 3 nodes, `1c43f0a` | 1 node, `1c43f0a` | DuckDB |
| --- | --- | --- | --- | --- | --- |
| Top 10 of `o_totalprice` | 1.5 M rows, almost unique | 97 | 93 | 37 | 36 to 40 |
| Top 10 of `o_comment` | 1.48 M | 303 | 371 | 138 | 94 to 107 |
| `count(DISTINCT o_comment)` | 1.48 M | 259 | 311 | 111 | 75 to 89 |
| Top 10 of `l_partkey` | 200,000 | 175 | 198 | 96 | 93 to 123 |
| The 22 TPC-H queries, as a ratio to DuckDB | | 1.29 | 1.41 | | 1 |

On one node the operator is near DuckDB. The gap is the transfer of every group to the gateway. Profiles of three nodes on 4
busy cores also showed the JIT compilers at 46% of the CPU time in TPC-H's fifth to eighth pass, and the collector at 33% in
the text grouping, with a 444 MB heap.

## Changes

| Change | Result |
| --- | --- |
| A partial step sends unique keys on at once, instead of partitioning and holding them (`9fbf30a`) | **Reverted.** The column `1c43f0a` includes it. No grouping gained, and query 13 went from 102 to 163 ms, probably because a thread sent its first table before any repeat could be seen. |
| Partition buffers and a partition's strings are presized | A one-step grouping of unique text allocates 228 bytes per row instead of 329. No gain in time was shown. |
| A leading column of a composite key is estimated to repeat | Meant to stop query 18 from gathering all of `customer`. 138 to 129 ms, which is within the noise. |
| A fragment's broadcasts are computed concurrently; `BatchCodec` copies strings in runs | Not timed by themselves |

`1c43f0a` also has changes to the scheduler, and queries without a large grouping were up to 20% slower too. That cause
was not isolated, and the figures after the revert were not measured. The next steps are a shuffle between nodes, so that
each finishes a share of the groups, and dictionaries and narrow integers in `BatchCodec`.
