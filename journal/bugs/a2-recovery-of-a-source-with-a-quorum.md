# A2: `admin recover` rolled back a source that had a quorum

**Found by** an independent test of the operator's tools: `tools/repro/operator/recover_rolls_back_a_source_with_a_quorum.py`.

**How it showed.** The command's node could not reach the leader of a healthy source. The command started a new epoch from a
follower's log and printed that nothing was lost, while the sender had been told of up to 21 later transactions.

**Cause.** Only a leader reported a quorum. And nothing stopped the members between the comparison of their logs and the order, so
the other two kept acknowledging until they heard of the new epoch.

**Fix.**

- Confirmed followers that make a majority with their unreachable leader veto the recovery (`RecoveryPlan.hasQuorum`).
- Each reachable member is fenced: it enters a term above all reported ones and becomes unconfirmed, exactly as after a restart. The
  existing rules for old disks then let the group commit only after an election in which every voter takes part. The plan is made again
  from the logs at the fence.
- The chosen member applies the order only while it is still fenced in that term. So either the old group continues, or the new
  epoch does, however long the command is delayed.

**Rejected.** The veto alone leaves the race whenever a partition heals during the command. A higher term alone lets a fenced member
and the unreachable one elect a leader. A fence with a timeout fails when the command's node pauses, and one without a timeout needs
a stored flag and a command that lifts it. Taking followers' reports as final at once was tried: they still name a leader that has
just died, so the command did nothing (`OperatorRecoveryTest.logOnlySurvivorServesAndGetsNewPeers`).

**Test.** `RecoveryEvidenceTest`, which includes seeded runs of the command at random moments of partitions and pauses.

**Cost.** Three new messages, used at feature level 2. Below it the command cannot rule out a loss, and says so. After a command that
fails behind its fence, the next one counts the members as restarted.

`SourceFailureTest.copiedClusterTouchesOnlyItsOwnSlot` failed once because the members' reports changed during the comparison, just after their start. Nothing
has been recovered at that point, so the command now compares them again, up to five times, before it gives up.
