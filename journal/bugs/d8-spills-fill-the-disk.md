# D8: after an S3 outage on a small disk, ingest never resumed

**Found by** an independent test of the limits, with `tools/repro/stress/s3_outage_fills_disk_with_spills.py`.

**Symptom.** In the outage, write buffers moved to a disk of 1 GiB until one unit was left. Afterwards every upload failed for lack of space.

**Cause.** An upload needs a temporary file, only an upload frees a spill or the log, and both stopped at the same reserve.

**Fix.**

- Write buffers stop moving to the disk at 4 units. That was not enough: the log grows by whole segments, and left 38 MiB.
- So an upload's temporary file may use the log's unit too, since it is deleted when the upload ends. A spill has at most 16 MiB or one
  buffer, and an upload at most half of the free space.
- A replica that could not spill had another deadlock, because what frees its memory is later in the log. After 5 s, a paused follower restores a
  newer checkpoint. A paused leader uploads in its committed term before it has replayed the entry that assigns it, but cuts no checkpoint until then.

**Rejected.** Uploading from memory when the disk is full: a file can be half of a small node's storage memory.

**Tests.** `FullSpillDiskTest` and `FullDiskUploadTest`.

**Cost.** On a nearly full disk, replay pauses 3 units earlier. An upload can delay a log write that needs a new segment.
