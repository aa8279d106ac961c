# Recurring work that follows the changes

## Problem

With 30,000 files in a table, each checkpoint wrote a manifest of 2.9 MB. The cut, garbage collection of history, the
planners, key lookups and every change of the row group list visited all files, and each changed table took its own PUT.
`FileCountBenchmark` on the old code, with only 2,479 files, had replay steps of 7.8 ms at p99 and 21 ms at most. Its load of
10,000 files did not end within four minutes. The changes below were measured together, not one by one.

## Decisions

| Work | Chosen | Rejected, without being built |
| --- | --- | --- |
| Row group list | Chunks of 256 that versions share. Two versions are compared by chunk identity, which also gives a checkpoint its changes. | A tree: more cache misses in every lookup |
| The cut | One deletion log per table, of which the cut takes a snapshot | Reading the chains in the background: transactions on both sides of a cut can have one timestamp |
| Bases | Written in parts, beside the increments | A whole base every 64 checkpoints: about 2 GB in one checkpoint at the target size |
| Garbage objects | List less often in a larger source, 10 s per 1,000 objects | Tracking every upload: failed and stale uploads need the listing anyway |
| Rewrites | The newest 96 files and a cursor | A priority queue by dead fraction, which every deletion would update |
| Index merges | Segments by key range, used once the run is complete | Using each segment at once: coverage would have two dimensions, on both replicas |
| Small tables | One pack per checkpoint, rewritten below a quarter | |

## What went wrong

- The deletion log made `deleteCurrentRow` 66 profile samples instead of 41, so its tail is now loaded before each batch.
  Sorting a checkpoint's row ids doubled its time, so a bitmap orders the recent ones.
- With 2,000 tables, a tenth of a node's samples were planner statistics, collected for every table each second. Now only the
  tables in use are collected. Looking up a table by name is still linear, and was 6%.
- In one run an uploader wrote about 2,000 objects at once. The likely cause: buffers that an unfinished checkpoint had
  sealed were flushed table by table. Small ones now wait for the next checkpoint.
- With 2,000 tables in 48 sources, the first minute has seconds of lag. The cause was not isolated.
