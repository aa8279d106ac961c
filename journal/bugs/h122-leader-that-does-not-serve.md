# H122: a leader that did not serve filled the log

**Found by** an independent test of the core: `tools/repro/log/sole_serving_replica_fills_log.py`.

**How it showed.** With one serving replica, a sender that could not reach that node stopped every source. So did the loss of that node.

**Cause.** [D10](d10-sender-cut-from-leader.md) gives the leadership to a member that hears the sender, but only a serving leader writes checkpoints.
The limit of a tenth of the log held only for a leader with a replica.

**Fix.** At a retention of 40%, a serving member takes over although it does not hear the sender, and leads until its checkpoint has truncated the log.
If none does, the source's sender waits from 50% on, once the source has a tenth of the log.

**Rejected.** Applying the limit of a tenth at once would stop a busy source for a second whenever the member that does not serve wins an election.

**Tests.** `StalledSourceTest.senderThatCannotReachTheOnlyServingReplicaKeepsSaving` and `sourceWhoseOnlyServingReplicaIsDownLeavesRoomInTheLog`.

**Cost.** That sender pauses for each checkpoint. A source without any serving replica stops saving at half of the log.
