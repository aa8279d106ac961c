# A node that was declared lost replaced objects of the recovered source

An independent test of the operator's procedures found two forms. After `admin recover --lost-nodes`, a cut-off node's delayed upload replaced a data file of the same name,
and rows vanished without an error (SAVE12). Or that node completed a checkpoint with a higher name, so that the recovered log counted as old, and a second recovery discarded it (SAVE15).

**Cause.** An upload term is a log index, and a recovery from a surviving log uses the lost entries' indexes again.

**Fix.** `UploadTerms` adds an offset for each recovery epoch, so names sort by epoch first. A log supersedes every checkpoint of an earlier epoch, which covers the time until its own first one.
The epoch's number tells whether it has an offset, so all members agree on that without a new entry or field.

Skipping indexes, as a recovery from a checkpoint does, would need an atomic rewrite of the surviving log. Conditional puts prevent only the first form.

**Cost.** Longer names after a recovery. A recovery below feature level 4 has no offset.

**Tests.** `OperatorRecoveryTest.lateUploadsOfLostNodesDoNotAffectTheRecoveredSource`, `operator/lost_node_overwrites_recovered_file.py` and `operator/lost_node_writes_newest_checkpoint.py`.

## During an upgrade

A node of 0.5.0 would compute terms without the offset, and it can become a member later, so upgrading only the survivor does not suffice.
The recovery now raises the feature level in the catalog version that removes the lost nodes. If another node still has an earlier release, it refuses and names that node.

It refuses whenever an unreachable member can have a longer log, [also beside one restarted node](save21-old-disk-in-upgrade.md).

**Test.** `OperatorRecoveryTest.recoveryFromAShorterLogWaitsForTheUpgradeOfTheSurvivors`.
