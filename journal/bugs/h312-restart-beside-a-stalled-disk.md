# H312: a follower's restart beside a stalled disk stopped its source

**Found by** an independent test of the fixes. Script: `tools/repro/log/restart_beside_stalled_disk.py`. Release 0.3.0 passes it.

**How it showed.** One follower's disk had been frozen for 50 s when the other restarted. Nothing was saved until the thaw.

**Cause.** Since [A19](a19-members-store-different-batches.md), a confirmation needs the third member to have the leader's entries up to the barrier. Otherwise it could
commit another copy with the notices of the restarted member's earlier process.

**Fix.** A member whose disk is stalled or lags, and whose synced entries are all the leader's, abstains: until it matches the leader up to that one's last index, it
does not count its own copy. It sends that index in its append results, at feature level 2, and the leader accepts it in place of the entries, unless a move has added a fourth voter.

**Rejected.** The first attempt reported the digest of unsynced entries, which ends after one window. Abstaining for the rest of the term would make the source depend on its leader.

**Tests.** `StalledSourceTest.restartedMemberIsConfirmedWhileTheThirdIsManyWindowsBehind`. A case of `DivergentCopiesTest` fails if the member still counts its copy.

**Cost.** None without such a disk.

## With a new term or a snapshot

`--restart-sender` and `--restart-leader` show a second cause, which 0.3.0 has too. A stalled member sent nothing once it had to sync a term or a snapshot, because it could
forget that promise. But the other two need no promise from it, only evidence that the restarted disk hides nothing, and a crash cannot falsify that.
At feature level 2, it therefore sends two messages without a sync:

| Message | States | Counts as |
| --- | --- | --- |
| `Witness` | It is in no later term, and abstains. | The third member of a confirmation. The leader also does not resign. |
| An unsynced vote, if it is confirmed | The candidate has its entries and a later term. | The last vote of a unanimous election, if the synced ones are a majority |

**Rejected.** An ordinary append result would make the member responsive. The leader would then send a window of entries after each snapshot, which
would accumulate in the stalled node's memory.

**Tests.** The five cases of `StalledSourceTest` with `CannotSync` fail without the fix. `unsyncedVoteCountsTowardNoMajority` and a case of `BallotTest` check its limits.
