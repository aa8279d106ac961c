# C20: a snapshot that was leased behind a partition ended with its replica

**Found by** a review of the documented limits. Script: `tools/repro/log/partitioned_lease_is_lost.py`.

**How it showed.** A transaction began where its gateway reached only one replica. After that replica was killed and the partition healed, it failed with `40001`.

**Cause.** The source's uploader was on the other side and did not know the lease, so no checkpoint that had the snapshot was kept.

**Fix.** The other side cannot know the lease, but it knows its range: a node behind a partition has only what was committed before it.
When a peer is silent for 400 ms, `SilentPeerLeases` holds each source's horizon until one checkpoint has that range, and keeps that checkpoint with a
lease without sources. The lease ends a second after the peer reports again, when its port refuses a connection, or after two minutes.

**Rejected.** Requiring a majority's acknowledgement refuses cursors that work today on the small side. Stopping the horizon for the whole silence keeps every
row version. Without the two minutes, a machine that has lost power retains a checkpoint for good, which `ObjectRecoveryTest` forbids.

**Left.** The snapshot still depends on its one replica if the partition lasts over two minutes or rejects connections, or if all nodes of the other side
restart during it.

**Test.** `PartitionedLeaseTest`.

**Cost.** Not timed. A paused or unreachable node costs what a new cursor does: history until the next checkpoint. A killed or stopped node costs nothing.
No message has a new format.
