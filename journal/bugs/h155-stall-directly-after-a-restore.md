# H155: a replica that ran out of memory directly after its restore stayed stalled

**Found by** `FullSpillDiskTest` with `-Dsimulation.seedOffset=8`. It has no script.

**How it showed.** A follower that could not spill restored a checkpoint, and then neither served nor restored a newer one.

**Cause.** A stall counted only after the session had applied its first entries, and only if the checkpoint was beyond all submitted entries, which are up to a
window ahead of the applied ones.

**Fix.** Any pause of 5 s after the restore counts, and a checkpoint beyond the applied entries suffices.

**Test.** `FullSpillDiskTest.followerRestoresTheCheckpointThatItCannotReach`, with seed 9. **Cost.** None.
