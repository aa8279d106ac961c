# Hash join and runtime filters

## Problem

A join's time goes to cache misses in its table, and to decoding probe rows that will not match. The benchmark's join
keeps 0.5% of its probe table.

## Design

The build side's keys become a set: an exact bitmap if their range is at most 256 bits per key, and otherwise a Bloom
filter. The set has two uses. It is pushed to the probe side's scan, which then decodes other columns only for members.
A bitmap is also the index: a key's rank in it is its slot, so there is no collision and no comparison, and probe rows in
key order read it sequentially.

A co-located join runs source by source. With 48 sources each table is 48 times smaller, and so is the range of its keys.

## Measurements

All on 4 cores of a shared, busy machine, one run each; trust only large differences. TPC-H figures are the lowest CPU time
of four runs at scale factor 2, on one node.

| Change | Before | After |
| --- | --- | --- |
| Pack several integer keys into one code, split the probe into loops without unpredictable branches, and build tables under 262,144 rows on one thread | Q9 290 ms, Q20 965 ms | 238 ms, 624 ms |
| Apply a top-N threshold to a nullable column whose nulls the scan removes (benchmark top-N, 6 M parcels) | 13.3 ms, 2.3 M rows decoded | 4.6 ms, 10,445 rows |
| Bloom filter with one multiplication and a power-of-two size (benchmark join) | 18.1 ms | 12.7 ms |

The first row's three changes were measured together. Before them, key comparison was 4.8% of all TPC-H samples and slot
search 4.3%; afterwards the comparison was gone and the search 1.5%. The last row's two runs had different background load.

## What went wrong

- `ORDER BY x DESC` sorts nulls first, so the threshold accepted nulls, and the scan ignored it for every block that had
  one. The benchmark's top-N was in effect unfiltered.
- A Bloom filter of 16 bits per key is 234 bytes for 117 keys, and let 92,112 of Q18's rows through for 819 matches. The
  minimum is now 16 KiB.
- All null keys hashed to one spill partition, which no further partitioning could split. They match nothing, so they
  now go to random partitions. A real key that is too frequent is joined in blocks.
- Selecting rows shares their bytes. A join that repeated a 1 MB value gave a small batch that became 2 GB when the sort
  copied it, and the three nodes ran out of heap. Batches are now split by their value bytes.
- The largest gaps in TPC-H were plans and morsel sizes, not the join loop: Q5 took 20 s with a bad join order, and a
  300,000-row table was only two morsels.

## Remaining serial work

The build side is concatenated with one thread per column, and a table of up to 262,144 rows is indexed on one thread. At
scale factor 2 these steps took up to 5 ms (Q9) and 4 ms (Q7).
