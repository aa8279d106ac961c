# D7: one node without the object store stopped all sources

Found by an independent test of the log (`tools/repro/log/leader_without_object_store.py`). S3 answered 503 to one node only. The source
that it led filled the logs of all three nodes, and a second source stopped too.

## Cause

Only the leader uploads, and failing checkpoints were no reason to hand over. The error also belonged to the leadership, so it would have been
forgotten with it.

## Fix

`CheckpointFailures` remembers the failure in the replica, and the member flag `CHECKPOINTS_FAIL` makes the other serving replica lead. A
new leader restarts the source's connector, so a failure counts only after 30 s, or once the source holds a quarter of the log. The flag
is cleared by a checkpoint, or by a listing of the store. A store can allow reads and refuse writes, so the wait for that listing doubles
from 5 to 160 s.

The simulator's log pressure then found a second form. A new uploader starts no checkpoint until it has read the previous one, so without
the store nothing failed and nothing moved. `CheckpointCoordinator` now reports that read's error as the checkpoint's.

A flag that merely expires was rejected: in an outage of the whole store, the leadership would alternate for as long as it lasts.

## Test

`FullLogTest.leaderWithoutTheObjectStoreIsReplaced` and `newLeaderThatCannotReadTheLastCheckpointIsReplaced`, and the simulator's log pressure.

## Cost

In a long outage of the whole store, each source changes its leader twice, and each serving follower tries a listing every 5 s.
