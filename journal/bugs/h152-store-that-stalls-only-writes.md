# H152: a store that stalled only writes on one node stopped every source

**Found by** following up [H25](h25-leader-with-a-stalled-object-store.md) for a directory store. A preloaded library blocked one node's `open`, `statvfs`, reads and writes
there, but not `stat`, which a hung mount can answer from the kernel's cache. With S3: `tools/repro/log/leader_with_stalled_object_store.py --writes-only`.

**How it showed.** The node kept leading a busy source. All logs were full after 18 s, and nothing was saved for the other 49 s of the fault.

**Cause.** The probe only listed an empty prefix, and the writes of a directory store have no timeout.

**Fix.** The probe also writes one byte, and 10 s for that is a stall. The node does not lead again while that write is pending. The lag then stayed under 1 s in both runs.

**Rejected.** A timeout on the write itself: a thread in such a system call cannot be interrupted. The listing's 3 s would move leaderships on a merely busy disk.

**Test.** `StoreProbeTest`. **Cost.** One small write per node every 2 s while a checkpoint is slow.

**Not tried.** The queries of these runs read cached columns, so none blocked on the mount.
