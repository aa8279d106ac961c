# Concurrent cold scans share their reads

## Problem

Blocks that a full pool does not admit stay in its transient region for milliseconds. Scans that started 0.1 s apart therefore each read everything.

## Steps

A `1g` node on 4 cores, whose pool has 250 MB and 31 MB of transient blocks, sums six columns of 960 MB. The page cache is emptied ten times a second, and the scans
start 0.1 s apart. Each figure is the median of three runs, or the mean of two. One scan reads 740 to 840 MiB.

| Design | 2 scans | 6 roles | 12 scans of one role |
| --- | --- | --- | --- |
| Before | 1,702 MiB, 2.0 s | 4,938 MiB, 4.3 s | 10,110 MiB, 8.8 s |
| Scans follow each other's morsels, and wait for a read in progress | 1,354 MiB, 1.0 s | 4,639 MiB, 4.3 s | 7,557 MiB, 7.3 s |
| They advance by 16 blocks, and alternate at each yield; chosen | 982 MiB, 1.3 s | 1,891 MiB, 2.8 s | 5,476 MiB, 6.0 s |

The first guess was that following is enough. But a morsel of these columns has 12 MB, so the leaders evicted each other's blocks before a follower had a slot.
Segments cost more requests, so a scan uses them only beside another one.

## Scans that do not alternate

With random turns, the four scans of `SharedScanOrderTest` read the table 2.03 times, against its limit of 2, and the test had been changed to even turns. It now has both.
These are the mean reads of the table in a model of that test, with 10 or 12 seeds. No run on a node was made.

| Announcement that a scan follows | Cache of 8 morsels | Of 2.8 |
| --- | --- | --- |
| The newest of 32 | 2.10 | 2.33 |
| The oldest of the newest 32, then the rest of 64 | 1.89 | 3.19 |
| The same, with a window that grows at a hit and halves at a miss; chosen | 1.82 | 2.34 |

The test itself still had 2.0 to 2.1 with five of eight seeds, because a leader did not know of its followers and announced whole morsels. Now that it does, the
mean is 1.89, from 1.79 to 2.04. Announcing a follower's misses gained another 0.01, and was not kept.

## Limits

- Admission runs two or three of one role's long scans at a time, which bounds their sharing.
- A scan that streams rows keeps its order, because failover resumes it by row count. Scans on workers and of writable tables do not take part.
- Downloads were already shared, through the object cache.
