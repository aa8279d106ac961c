# KAFKA33: the snapshot of a run with an unsafe setting was loaded

**Found by** reading the fix of [KAFKA5](kafka5-unchecked-settings.md). With the nodes stopped, a snapshot under a select override was taken, and the override removed. The source then loaded one of two rows.

**Cause.** An unsafe reading rejected only the snapshots up to that reading, although the setting lasts until some time before the next one.

**Fix.** The checkpoint records an unsafe reading. After it, the source waits until Kafka Connect has a task with safe settings and the transaction topic has grown, and rejects the snapshots of all runs before that one.

**Not chosen.** Rejecting each snapshot that started before the safe reading: MySQL's remedy corrects a setting and takes the snapshot in one step.

**Cost.** After such an error, a valid snapshot is rejected if Debezium restarts again before the source has read the settings, which it does every 3 s.

**Test.** `NotificationLogTest.onlyTheLatestRunsSnapshotFollowsTheEarlierRuns`, `kafka/corrected_setting_hides_unsafe_snapshot.py --case reported`.
