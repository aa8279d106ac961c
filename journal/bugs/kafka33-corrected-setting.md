# KAFKA33: the snapshot of a run with an unsafe setting was loaded

**Found by** reading the fix of [KAFKA5](kafka5-unchecked-settings.md). With the nodes stopped, a snapshot under a select override was taken, and the override removed. The source then loaded one of two rows.

**Cause.** An unsafe reading rejected only the snapshots up to that reading, although the setting lasts until some time before the next one.

**Fix.** The checkpoint records an unsafe reading. After it, the source waits until Kafka Connect has a task with safe settings and the transaction topic has grown, and rejects the snapshots of all runs before that one.

**Not chosen.** Rejecting each snapshot that started before the safe reading: MySQL's remedy corrects a setting and takes the snapshot in one step.

**Cost.** After such an error, a valid snapshot is rejected if Debezium restarts again before the source has read the settings, which it does every 3 s.

**Test.** `NotificationLogTest.onlyTheLatestRunsSnapshotFollowsTheEarlierRuns`, `kafka/corrected_setting_hides_unsafe_snapshot.py --case reported`.

## Open: KAFKA34, a setting that the source never reads

The case `unseen` sets and removes the override while the nodes are stopped. A table with one row and no override gives the same records and notifications, and Kafka Connect's REST interface has no history.
The same rule for every snapshot would close it, but would refuse each snapshot that a restart of Debezium has followed, which includes `CREATE SOURCE` on most existing topics.

No rule that reads only the records and the REST interface can load the valid snapshot and refuse the other, so each fix needs a refusal or another input. These were weighed, and none was built:

| Option | Why not |
| --- | --- |
| Refuse a snapshot whose run has ended only if the source existed before it | MySQL's remedy ends that run to remove `snapshot.mode=always`, so the remedy would fail whenever the nodes are stopped or late. `CREATE SOURCE` would keep the bug. |
| Read Kafka Connect's configuration topic | A standalone worker has none, compaction removes the earlier settings, and it has every connector's passwords. |
| Count each table in the first heartbeat | It reads the whole database again. It misses a mask or a transform, which keep the count, and MySQL's heartbeat cannot count. |
