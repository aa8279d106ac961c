# H101: a backlog of truncations took quadratic time

**Found by** an independent test, as a lead. Script: `tools/repro/stress/rapid_truncates_stall_replay.py`.

**How it showed.** 200,000 transactions that each truncate a table stalled replay for 30 s, and the cluster was not ready 90 s after a
restart.

**Cause.** Each truncation copied the table's list of epochs, which keeps one for every truncation above the horizon.

**Fix.** `EpochList` shares one array between a table's versions.

**Still open.** If each transaction also inserts a row (`--with-rows`), each leaves a file until the horizon passes it. A follower's
`AdoptionQueue` compares every announced file with all queued ones, and each file takes heap. With a silent second source and `1g`
nodes, that backlog is still not replayed in 30 s.

**Test.** `RepeatedRemovalTest.truncatesWithLinearAllocationWhileTheHorizonStandsStill`.

**Cost.** One more small object per table version that changes the epochs.
