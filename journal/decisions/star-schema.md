# A star schema on 32 cores

## Problem

Every suite had been profiled, so none predicted new queries. The 30 queries of `livemirror queries --star` were written before their author had read the optimizer.
All their answers equalled DuckDB's.

| Suite, on the build of 80da5574 | Geometric mean | Worst | First pass, to the warm time |
| --- | --- | --- | --- |
| `--star`, first result: scale factor 3, 4 overloaded cores | 0.97 | 2.1 | 4.6 |
| `--star`, scale factor 10, 32 cores without AVX-512 | 1.12 | 2.9 | 2.9 |
| Main, the same, with 66 s of waiting for the host | 0.77 | 2.3 | 2.6 |
| `--holdout`, on the same nodes afterwards | 0.74 | 2.2 | 2.2 |

The first pass starts right after the load, so the operators' warm-up, which waits for an idle node, has not run.

## Profile

Scans kept 18 to 25 of the 32 cores busy, and large groupings about 20. Six star queries group 20 million rows by 500,000 customers. A thread sees each customer less than once, so its
table removes nothing, and a row costs 120 to 145 ns. In `session_histogram`, packing longs in partition order took 13.8% of the CPU time, and parking and unparking threads 7.5%.

## Changes

The 32-core machine was not available again, so no change was timed alone, and those for many cores were not timed at all. These are CPU milliseconds of three `2500m` nodes at scale factor 10,
with `-XX:UseAVX=2`, on a machine with a load average of 120 to 145. The builds ran one after the other, and the customer groupings spilled. A difference under 20% is noise.

| Change | Query | Before | After |
| --- | --- | --- | --- |
| A pivot over a join groups by its conditions' columns first | `weekday_pivot` | 1,386 | 717 |
| A table of up to 200,000 long keys is used once the threads' common sample repeats, and a join's hashed input keeps its partitioning | `best_items_per_category` | 2,086 | 1,252 |
| Two small dictionaries are compared once per pair | `region_flows` | 1,605 | 1,160 |
| Whole blocks are widened in a plain loop, and a direct index tests its range by subtractions | `department_by_year`, `moving_average` | 707, 404 | 601, 338 |
| Each column is packed while it is in the cache, and sums merge without checks | `basket_sizes`, `customer_deciles` | 6,780, 5,364 | 5,118, 5,343 |
| All | 11 queries, geometric mean | 1,785 | 1,403 |

| Untimed change | Evidence |
| --- | --- |
| An exchange's message wakes threads only if one can continue, and the window grows to 8 MiB with 16 threads. | `unpark` took 4.6% of all CPU time, mostly on the six network threads. |
| Morsels shrink in a scan's second half. | With four equal morsels per thread, the last takes a quarter of the scan's time. |
| The broadcasts of a large join are collected concurrently from the start. | Helpers began only after 2 ms of CPU time, so five dimensions took five round trips. |

## What failed or was rejected

- **Page faults were a wrong guess** for the cost of packing. With glibc's thresholds raised so that freed memory stays mapped, `session_histogram` took 93 ms instead of 87.
- **One direct array per thread for all 500,000 customers** would take about 190 MB of heap per node, and miss the cache for every accumulator. Not built.
- **One shared table per node** would move two or three cache lines between cores for each row. Not built.

## What remains

- A node could merge a grouping's rows in its own partitions before the exchange, when it has several rows per key.
- A partition function that is a bijection on a long key's low bits would let the final step use a direct index.
- A lookup with a join takes two round trips, and so stays under a fifth of PostgreSQL's rate.

## Stripes

`storage/random_striped_queries.py` compared 1,610 random nested queries with and without stripes, on three scan workers, during changes, DDL and kills of workers. It found no difference.
