# Old disks, and the tests of each rule

## Problem

Raft assumes that a node never forgets what it synced. A restored backup, a replaced disk and a corrupt segment all break
that, and the node cannot tell.

## Choice

Every restarted member is *unconfirmed* until a leader has brought it up to date and heard from the third member since.
An empty disk and a log cut off at a corrupt frame are simply very old disks, so there is one recovery path. The price is
availability: with one node down, restarting a second one stops the source.

- No vote is recorded. A member votes only as it enters a term, and never repeats a vote, because the candidate may be
  the old-disk incarnation of a node that already led that term.
- Giving an empty disk a new member id would need the catalog, and so the object store, on the recovery path. Instead,
  two empty voters cannot elect a non-empty log.
- A node that sees a source being created is confirmed from the start. Otherwise no source could be created while a
  node is down.

## What the simulator found

| Finding | Fix |
| --- | --- |
| A node restored from a backup was elected by the two other members of its old membership, which had been removed and had discarded their logs. Committed entries were lost. | A removed member keeps one committed position and refuses older candidates. A unanimous election includes the placement's members. |
| A change from two voters to three committed on the leader and the new member. The leader lost its disk, and elected the other old member in the old membership. | That one kind of change needs both old voters. |
| After a backward clock jump, a gateway that had just subscribed reported 75 ms of lag for a snapshot 1.9 s old. It kept a history of receipt times, and guessed where it had none. | The leader logs an estimate of the source's clock that does not move backward, and gateways keep no history. |
| After all nodes restarted, a member that was still catching up had the longest log and refused every candidate. The first fix above had caused that. | A member that is a voter in neither log cannot object. |
| After a backward clock jump, lag came from an unreachable replica that was ahead of the one that answers. | Lag uses the report that gives the watermark. |
| A voter with an empty disk that the placement no longer named did not open the group, so no election could be unanimous. | A vote request opens the group. |
| A member stored its own uncommitted removal. It then had the longest log and could not campaign. | Members without a vote receive only committed entries. |

The first two appeared once each in the first 2,000 seeds, and the last two about 15 times in 100,000. Three reports were
the simulator's own mistakes: it did not restart a node whose failed write stopped it after the fault phase, it wiped a
disk before all members knew of a source, and it checked the lag of snapshots below the horizon, which a gateway refuses
whatever their lag (2 seeds in 100,000). One bound in `WatermarkTest` depended on the order of two sources' watermarks;
the test now fixes that order and keeps the bound.

## Rule removal

Each rule was removed from the production code in turn, and the tests were run. The table names one test that failed.
Nine of the 30 removals at first failed nothing, and got the tests below.

| Rule removed | Failing test |
| --- | --- |
| A heartbeat is refused until its sequence is logged | `IngestRulesTest.heartbeatIsRefusedUntilItsSequenceIsLogged` |
| A heartbeat proves its sequence's raised timestamp | `IngestRulesTest.outOfOrderTimestampsAreRaisedAndProvedByTheHeartbeat` |
| A commit at t proves only t - 1 µs | `FailoverTest`, invariant `ONLY_SENT_DATA_IS_SAVED` |
| Deduplicate and raise against the log's tail | `FailoverTest.isolatedLeaderRedirectsItsSender`, invariant `REPLAY_NEVER_FAILS` |
| Acknowledge only what is saved | `IngestRulesTest.unsavedTransactionsAreDeduplicatedAndNotAcknowledged` |
| A follower acknowledges only what is synced | `FailoverTest.followersAcknowledgeOnlyWhatIsDurable` |
| A new stream abandons the incomplete transaction | `IngestRulesTest.reconnectInsideATransactionDoesNotJoinItsFragmentsToTheNextOne` |
| Replay skips abandoned fragments | `IngestRulesTest.newConnectionAbandonsTheFragmentsAndRefusesTheFramesOfTheEarlierOne` |
| An unconfirmed member does not count; the third member confirms the leader | `FailoverTest.restartedFollowerCountsOnlyAfterTheThirdMemberConfirmsTheLeader` (both) |
| A member catches up before it is confirmed | `FailoverTest.emptyDiskCatchesUpFromACheckpoint`, invariant `CONFIRMED_MEMBER_HAS_CAUGHT_UP` |
| An election needs two confirmed members or all | `BallotTest.unconfirmedVoterRequiresAllThree` |
| Two empty disks need the operator | `FailoverTest.twoEmptyDisksNeedTheOperator` |
| A removed member keeps a committed position | `MembershipTest.removedMembersDoNotElectAnOldDisk` |
| Unanimity includes the placement | `BallotTest.unanimityIncludesTheTargetMembers` |
| From two voters to three needs both | `MembershipTest.thirdVoterJoinsOnlyWhenBothOthersKnowOfIt` |
| Members discard their logs after a forced election | `FailoverTest.membersWithLostEntriesRejoinAForcedLeader` |
| A restarted replica answers only after catching up | `FailoverTest.twoEmptyDisksNeedTheOperator`, invariant `SAVED_DATA_SURVIVES` |
| Frames are checked against the segment's generation | `WriteAheadLogTest.reusedSegmentDoesNotReturnItsOldRecords` |
| Recovered records are synced | `LogRetentionTest.recoveredRecordsAreSyncedBeforeTheyCount` |
| A leader with a stalled disk resigns | `FailoverTest.leaderThatCannotSaveResigns` |
| A leader without a majority resigns | `FailoverTest.leaderThatHearsNobodyResigns` |
| PreVote respects a live leader | `FailoverTest.followerThatCannotHearTheLeaderDoesNotDeposeIt` |
| A checkpoint counts only in its upload term | `FailoverTest.checkpointOfAnEarlierTermIsNotCommitted` |
| The log's budget causes backpressure | `LogRetentionTest.objectStoreOutageCausesBackpressureAtTheBudgetAndNoLoss` |
| Lag covers the oldest excluded entry after a clock jump | `WatermarkTest.backwardJumpOfAllClocksIsReportedAsLagUntilTheyCatchUp` |
| Lag covers the last contact | `WatermarkTest.lagCountsTheLastContactAfterABackwardJump` |
| A checkpoint is cut at a transaction boundary | `SimulationTest`, invariant `CHECKPOINT_IS_AT_A_TRANSACTION_BOUNDARY`, in 6 of its 100 seeds |

The rules of storage and of queries were removed later in the same way:

| Rule removed | Failing test |
| --- | --- |
| A checkpoint seals and holds the write buffers; it holds the table errors | `CheckpointTest.tableWithACorruptFileUploadsNothingUntilItIsReloaded` (both) |
| It holds the chain entries; the timestamp-to-row-id map; the horizon | `RewriteRaceTest.losesNoDeletion` (all three) |
| It references only committed files and its own term's | `CheckpointTest.letsTheFollowerTakeOverWithoutUploadingCommittedFilesAgain` |
| Deletion spares the uploads in progress | `CheckpointTest.deletesNothingForACheckpointThatIsNotCommitted` |
| The horizon is monotonic | `ModelBasedTest.matchesOracleAtEveryReadableSnapshot` |
| The horizon is at most the watermark | `ReplayTest.refusesPinsOutsideTheReadableTimestamps` |
| A file is adopted only once the horizon has reached it | `CheckpointTest.deletesNothingForACheckpointThatIsNotCommitted` |
| A pin needs an applied timestamp; one below the horizon is refused | `ReplayTest.refusesPinsOutsideTheReadableTimestamps` (both) |
| The gateway retries a refused pin | `SnapshotRulesTest.choosesNewSnapshotWhenEveryHorizonHasPassedTheFirst` |
| A released pin's set merges into the next older one | `GarbageCollectionTest.keepsOverlappingPinsExactWithoutMemoryOrDelayingMaintenance` |
| Scans respect a truncation's floor | `ReplayTest.reportsMissingDataUntilTheTableIsReloaded` |
| The index respects it | `ModelBasedTest.matchesOracleAtEveryReadableSnapshot` |
| A new source joins only at the gateway's timestamp | `SnapshotRulesTest.namesSourceThatIsNotReadyUnlessItIsStaged` |
| Ids are never reused | `CatalogServiceTest.idOfADroppedSourceIsNotReused`, which was added for it |

Four clauses were not removed: that index runs omit only rows dead at the cut, that adoption splits row groups, that a
missing file fails its fragment, and that catalog versions are never deleted.

Refusing the frames of an earlier connection has no line to remove, because a source has one stream at a time.
`IngestRulesTest.newConnectionAbandonsTheFragmentsAndRefusesTheFramesOfTheEarlierOne` checks it.

## Result

At commit 04ca39f, seeds 0 to 99,999 ran without a violation: 2.2 billion events, 67 million saved transactions, 11.4
million checked snapshots, 1.0 million leaderships and 790,000 restores from a checkpoint.

At 7fef24c, whose faults have another schedule, the same seeds had no safety violation, and two did not converge (19457
and 24098). In both, one node lost its disk in the first second of a source, while another member had not yet synced
anything. That looks like two empty disks, so the source waits for the operator. The fix has two parts. A confirmed member has lost nothing, so it no
longer counts as an empty disk. And a node is ready only once it has synced an entry of each source, so "one lost disk at a
time, after the previous recovery" holds from a source's start. Later changes altered every seed's schedule, so
`FailoverTest.diskCanBeLostAsSoonAsANewSourceIsReady` constructs the case.

At b3dd131, the same seeds had no safety violation, and seed 3067 did not converge. One follower restarted, the other lost
its disk, and the placement dropped that node while it was down. Only a vote request made such a node open the group, but
no election came, because the leader still heard the restarted follower. It could not confirm that follower without the
third voter, nor the new member, which gets only committed entries. A leader's append now opens the group too.
`MembershipTest.voterWithAnEmptyDiskAnswersItsLeaderAfterThePlacementHasMovedOn` constructs the case. It needs uncommitted
entries before the move; otherwise the new member is confirmed and replaces the missing voter.

With that fix, at 7d5f3eb, seeds 0 to 99,999 ran without a violation: 2.7 billion events, 80 million saved transactions,
14.3 million checked snapshots, 990,000 leaderships and 690,000 restores from a checkpoint.
