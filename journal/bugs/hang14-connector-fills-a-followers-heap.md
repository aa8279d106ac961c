# HANG14: a connector filled its follower's heap

**Found by** a review of [E9](e9-unbudgeted-file-metadata.md). A replica that followed a connector's leader closed with `53200`, so the source had one replica.

**Cause.** Members reserve a batch's tables, files and bitmaps when they get it from the sender. A connector gives it only to the leader.

**Fix.** Each replica reports whether its budget is full. A leader that appends by itself holds back batches with rows while a responsive follower is, and `system.sources.error` names that node.

**What remains.** The report follows the replay, so the budget's margin of 3/16 must hold what is in the log by then. A replica that is down cannot hold anything back, or one failed node would stop its sources.
If it does not fit on its return, it closes with an error that names the remedy. Its node keeps running, and the replica that admitted the rows serves.

**Cost.** A small follower now stops a connector, as it does a sender.

**Test.** `MemoryAdmissionTest.connectorWaitsWhileAFollowerLacksMemoryButNotWhileItIsDown`.
