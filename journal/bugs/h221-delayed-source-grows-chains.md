# H221: a delayed source made the other sources' checkpoint chains grow without bound

**Found by** an independent test of the core, with `tools/repro/storage/delayed_source_grows_checkpoint_chain.py`.

**Symptom.** While one source was always more than a checkpoint interval late, each other source kept two more objects per checkpoint, and each restore read them all.

**Cause.** A new base replaced all earlier objects, and has only the deletions at the horizon. It therefore waited for the horizon to pass the previous
checkpoint's last change, which a delayed horizon never does.

**Fix.** A base starts once the horizon has passed the checkpoint that completed the last base. It replaces all earlier listings, and the deletion objects
whose last change is at or below the horizon of its first part. The others leave with a later base.

**Rejected.** Starting bases whatever the horizon: while a source is down, each would add a copy of all deleted rows and replace none.

**Test.** `IncrementalCheckpointTest.delayedHorizonBoundsTheChainAndKeepsItsHistory` restores each checkpoint, and checks each snapshot from its horizon on.

**Cost.** Such sources now write bases, as others do. No format changes.
