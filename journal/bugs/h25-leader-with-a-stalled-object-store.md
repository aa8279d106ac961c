# H25: one node whose object store stalled stopped every source

**Found by** an independent test of the core: `tools/repro/log/leader_with_stalled_object_store.py`.

**How it showed.** One node's S3 requests got no answer. It kept leading and wrote no checkpoint, so the logs of all three nodes filled.
Another source lagged by 56 s. Requests that each took 15 s did the same.

**Cause.** [D7](d7-leader-without-object-store.md) counted only checkpoints that had ended with an error.

**Fix.** Once a checkpoint has been due for 2 s, the node lists an empty prefix, one request at a time for all its sources. If that takes
3 s, the checkpoint counts as failing, and D7's rules move the leadership. The listing after which a node leads again must be as fast.

**Rejected.** A timeout on the checkpoint itself. A large one on saturated cores would be discarded by each transfer, and never end.

[H152](h152-store-that-stalls-only-writes.md) covers a store that stalls only writes.

**Test.** `FullLogTest.leaderWhoseObjectStoreStallsIsReplaced`.

**Cost.** One listing per node every 2 s while a checkpoint is slow. The request shares the threads that restore replicas, so a node on
which those are busy for long can hand over too.
