# Two analyst queries became twice as slow

On the default benchmark with 50 M rows, `top_parcels` went from 20 ms in 0.2.0 to 40 ms, and `dwell_by_hub` from 34 to 60 ms.

## What the profiles showed

A JFR recording of the benchmark's three nodes had two monitors on which scans waited, and 0.2.0 has neither:

| Monitor | Recorded waits | Total |
| --- | --- | --- |
| `BufferPool.tryAppend`, when a block is loaded | 92 | 9.5 s |
| `GroupLimit.addHashes` | 20 | 1.6 s |

`dwell_by_hub` has an exchange in its plan, but its 3,000 groups finish on the gateway. The cost was the sample that decides
this: it hashed up to 400,000 rows per node and set their bits under a lock. In addition, one new group sent the rest of its
batch through the branch-free loop of `GroupTable.lookUpDirectly`, in which each row depends on the previous one.

The plan of `top_parcels` had not changed. With `--memory 2g` and 10 M rows, 73% of its scan samples were in block loads. That
pool was evicting, so the figure does not carry over to the benchmark's larger nodes.

## Changes

Measured on one node with 8 M rows, no changes arriving and `-XX:ActiveProcessorCount=24`, on 8 cores of a busy machine.
CPU times are the range of four alternating runs of 150 queries.

| Change | Measure | Before | After |
| --- | --- | --- | --- |
| Sampling ends at 8 rows per distinct key, and rare new groups use a branch (not measured separately) | `dwell_by_hub` CPU | 23 to 28 ms | 17 to 20 ms |
| Threads pool their top-N keys at every limit, not only from 2,048 | `top_parcels` rows decoded, mean of 20 | 3,069 | 2,610 |
| | `top_parcels` CPU | 10 to 17 ms | 8 to 15 ms |

The difference in the CPU time of `top_parcels` is within the noise. These changes do not touch the buffer pool's lock, which
is the likeliest cause of that query's regression.
