# HANG31: one query under a fast clock blocked a node's `CREATE SNAPSHOT`

- **Found by** an independent test of the cluster under clock faults.
- **Symptom.** With only finished sources, a node answered a query while its clock was an hour fast. After the correction, its named snapshots stayed pending.
- **Cause.** A snapshot of finished sources took the node's own time, and no later snapshot of that node may be older.
- **Fix.** That time is limited to 1 s after the cluster's clock.
- **Rejected.** Using only the cluster's clock, which delayed reports make slow, so that the timestamp could precede the statement.
- **Cost.** None.
- **Test.** `SnapshotRulesTest.fastClockDoesNotRaiseTheTimestampOfFinishedSources`, and `log/fast_clock_blocks_snapshot_of_finished_sources.py`.
