# H101: a backlog of truncations took quadratic time

**Found by** an independent test, as a lead. Script: `tools/repro/stress/rapid_truncates_stall_replay.py`.

**How it showed.** 200,000 transactions that each truncate a table stalled replay for 30 s, and the cluster was not ready 90 s after a
restart.

**Cause.** Each truncation copied the table's list of epochs, which keeps one for every truncation above the horizon.

**Fix.** `EpochList` shares one array between a table's versions.

**With rows.** If each transaction also inserted a row (`--with-rows`), each left a file until the horizon passed it, because no file spans a
truncation's floor. With a silent second source, 200,000 files needed 400 MB of heap, and a follower compared each with all queued ones.

A truncation in the same minute and the same 32,768 row ids as the last floor now deletes the rows instead, so that backlog has a few files. 0.3.0
would show truncated rows if it adopted such a file, so this needs feature level 2. Replicas learn the level at different log positions, so a follower
postpones a file that spans one of its own floors until the rows below it are gone. Without that, the model-based test found truncated rows.

**Rejected.** An indexed adoption queue would have left a file per transaction. A log entry that switches the rule needs a new format.

**Tests.** Three methods of `RepeatedRemovalTest`, and `ModelBasedTest.matchesOracleWithFrequentTruncations`.

**Cost.** Such a truncation takes one deletion per row that was inserted since the previous one, at most 32,767.
