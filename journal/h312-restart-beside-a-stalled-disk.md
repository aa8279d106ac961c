# H312: a follower's restart beside a stalled disk stopped its source

**Found by** an independent test of the fixes. Script: `tools/repro/log/restart_beside_stalled_disk.py`. Release 0.3.0 passes it.

**How it showed.** One follower's disk had been frozen for 50 s when the other restarted. Nothing was saved until the thaw.

**Cause.** Since [A19](a19-members-store-different-batches.md), a confirmation needs the third member to have the leader's entries up to the barrier. Otherwise it could
commit another copy with the notices of the restarted member's earlier process.

**Fix.** A member whose disk is stalled or lags, and whose synced entries are all the leader's, abstains: until it matches the leader up to that one's last index, it
does not count its own copy. It sends that index in its append results, at feature level 2, and the leader accepts it in place of the entries, unless a move has added a fourth voter.

**Rejected.** The first attempt reported the digest of unsynced entries, which ends after one window. Abstaining for the rest of the term would make the source depend on its leader.

**What remains, as in 0.3.0.** A stalled member sends nothing once it must sync a term or a snapshot, because it could forget that promise. A restart then counts as a second
failure (`--restart-sender`).

**Tests.** `StalledSourceTest.restartedMemberIsConfirmedWhileTheThirdIsManyWindowsBehind`. A case of `DivergentCopiesTest` fails if the member still counts its copy.

**Cost.** None without such a disk.
