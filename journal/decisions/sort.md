# Sort

## Problem

Sorts also serve window functions, `INTERSECT` and `EXCEPT`. The first version sorted on all threads, but merged the runs
through a heap on one, and evaluated windows there too. It was 3 to 11 times slower than DuckDB on 4 cores, and more cores
would not have helped.

## Choice

Runs in memory are cut at sampled keys into ranges of about 512 KiB. Each range is copied together and radix-sorted again,
in cache, by any thread. Ranges never split a window partition, so windows and set operations then run in parallel too.
A plain sort prepares one range per thread and outputs them in order. Runs on disk are still merged on one thread.

Lowest of four runs, in ms, on the 3 M `orders` rows of TPC-H scale factor 2, with one node on 4 cores of a shared machine:

| Query | Heap merge | Key ranges, and runs of 8 instead of 128 MiB | Insertion sort on prefixes, and batched text copies | DuckDB 2.0 |
| --- | --- | --- | --- | --- |
| `row_number()` by customer, keeping the first | 627 | 187 | 140 | 57 |
| Running `sum` by customer | 1,022 | 321 | 233 | 238 |
| `lag` over one partition | 369 | 182 | 158 | 64 |
| `ORDER BY` a comment with `OFFSET 2900000` | 2,917 | 2,182 | 1,723 | 970 |
| `EXCEPT` | 362 | 124 | 92 | 83 |

The machine's load fell during the last of our runs: an unchanged join took 79, 93 and 49 ms in the three. Part of the
last column's gain is therefore noise.

We remain slower in three cases. One partition is evaluated on one thread. A top-N is run in the fragment and again on the
gateway, which for a huge offset is two full sorts. A filter on `row_number()` does not shorten the sort.
