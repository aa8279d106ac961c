# A12: `admin recover` trusted an old disk

**Found by** an independent test of the operator's tools: `tools/repro/operator/recover_trusts_an_old_disk.py`.

**How it showed.** Nodes 1 and 2 saved three transactions while node 3 was down. After a full stop, node 2 was rolled back to a
snapshot of its disk, and node 1 was late. The command did not refuse, and node 1 discarded the only copy when it returned.

**Cause.** The plan doubted a restarted member only if the catalog knew that its disk had been replaced. Elections doubt every
restarted member.

**Fix.** If a member is absent and no reachable voter has been confirmed since its start, the absent one may have the only copy.
The command refuses without `--lost-nodes`, and with it announces a possible loss. A later test
(`tools/repro/operator/second_recovery_discards_single_copy.py`) reached the same state without an old disk: the survivor had missed an
earlier recovery, after which one voter saved alone. So the confirmed voter must also be in the placement.

**Rejected.** Doubting every restarted member would also refuse the ordinary case of one lost node and one restarted one. A record of
the saved sequence in the object store proves a disk current only if it is written before each acknowledgement, which would stop
ingest whenever the store is down.

A node also takes a new disk id if its log files were created after their last modification, as `rsync --archive` and `tar` leave
them (`DataDirectoryTest`). It then counts as a replaced disk, also beside a member that kept running.

**What remains.** One member kept running but was cut off, a second is absent, and the third has restarted on an old disk that its
files do not reveal, such as a block-level snapshot, all since the last checkpoint. The command then proceeds, and its message names the node whose disk it trusts.

**Test.** `RecoveryEvidenceTest.restartedMembersDoNotProveThatAStoppedOneHasNothingMore`. Two tests of the longest log ran the
command in exactly this state without `--lost-nodes`. They now expect the refusal first, and still tolerate no loss.

**Cost.** After a full stop with one lost node, the command needs `--lost-nodes`.
