# Only 0.6.0 upgrades node by node

## Problem

About 180 conditions in 101 files chose between the formats and messages of four feature levels. Most unit tests and simulations registered no level,
so they ran the branches of release 0.3.0, which no current cluster uses.

## Decision

Level 4 is the minimum. Every reader and migration stays. A cluster at a lower level is raised at its first start (`OfflineUpgrade`).

- Raising only the supported range would have refused every earlier release's data.
- The check for running nodes precedes the first write of a catalog, also of the node's own copy. A refused node can therefore start with its earlier release again.
- The level rises before the node listens. Otherwise nodes that start together would take each other for nodes of the earlier release.

## What the tests showed

Twelve classes failed once they ran at level 4. Ten had asserted a removed behavior or a size of a removed format, such as that an unreadable table stops its sender.

`OperatorRecoveryTest.olderObjectStoreIsUsedOnlyOnRequest` found a bug of 0.6.0. After a put-back, a leader repairs its manifest from its cache, finds files missing,
and after 7 s writes checkpoints that defer those tables. `admin recover --from-checkpoint` compared the log with the newest checkpoint, which was now that one, and did nothing.
It now continues from the newest checkpoint that has all its objects.

`LogRetentionTest` had asserted that the leader's log stops at its budget. A log is full only once a majority of its members is, and the third member reached 1.67 times its budget.
The test now asserts the median. Whether that member should stop as well is open.

## A check of the changed tests

| Test | Finding |
| --- | --- |
| `LogRetentionTest` | A member exceeds its budget until a majority is full. Release 0.6.0 does so too at level 4: up to 1.52 times in eight seeds. The test now also bounds that member, and requires that no log grows. |
| `PinnedBufferTest` | The pin retains 12,836 bytes at each level. Packed files are smaller, so the bound fell from 15,969 to 13,770 bytes. |
| `GarbageCollectionTest` | A paged run without entries has 116 bytes. |
| Batches and data files of version 2, index runs of version 3 | Their readers had lost their unit tests with the writers. They now read files that 0.6.0 wrote, and those of `LegacyRunWriter`. |
| `RequiredFeaturesTest` | The gates of level 5 had no test, and a view with `late_sources()` had no gate. |
