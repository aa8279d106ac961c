# C4: max_staleness accepted an old snapshot of a finished source

**Found by** an independent test of the log: `tools/repro/log/finished_source_hides_staleness.py`.

**How it showed.** With a limit of 500 ms, a transaction got half of the rows from a snapshot that was 9.8 s old.

**Cause.** The lag skipped every finished source.

**Fix.** It skips one only if the snapshot has its last commit. That also covers a finished source whose last commit is ahead of the other watermarks.

**Rejected.** Counting finished sources always would refuse every snapshot of an archive.

**Test.** `ClusterClockTest.finishedSourceIsFreshOnlyFromItsLastCommit`.

**Cost.** None.
