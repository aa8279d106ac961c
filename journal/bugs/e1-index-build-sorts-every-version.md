# E1: an index build sorted every retained version

**Found by** an independent test of replay and storage, with `tools/repro/storage/hot_rows_during_source_outage.py`.

**Symptom.** One source was silent, so the horizon stood still. Another updated 1,000 rows 12,000 times each, and then inserted
50,000. The index build ran out of heap on both replicas, and every later restore repeated it, so the source never served again.

**Cause.** `IndexPlanner.planBuild` bounded a build by live rows, but the build sorts one entry per version above the horizon.
A restore runs the same build at the checkpoint's old horizon.

**Fix.** A build ends before the row group that would take it above 524,288 *stored* rows, and starts at that size even if few of
them are live. Its array is allocated once, at that size. The checkpoints that 0.3.0 could not restore are indexed in such steps.

The same mistake was in lookups, which listed every version of a key on the heap. They now list at most 32 entries per key and
partition, and stream the rest ([D11](d11-replay-cost-of-retained-versions.md)). A restore also kept all listings of a chain in memory at
once, and a chain has no bound while the horizon stands still. It now applies each as it arrives.

**Rejected.** Leaving dead versions out of runs: key lookups at older snapshots need them.

**Test.** `StalledHorizonTest.boundsEachIndexBuildOfARestoreByItsVersions`.

**Cost.** Runs of a bulk load have up to 524,288 rows, where they had that many and one more file. No format changes.
