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

**A block-level copy.** Its files reveal nothing (`recover_trusts_a_restored_log.py --in-place`), so a member that kept running but was cut off made the
command trust it. That member now counts as a witness only if another voter's port refused a connection within 1 s of its last contact with
the group, and the chosen log reaches every commit index that it has heard of. A voter whose process has ended counts again only with the witness's
help, so nothing was saved since. A time stamp on the disk would not do: a snapshot at the moment of a partition equals a crash at that moment.

**A firewall that rejects.** It causes the same refusals as the end of a process (`--in-place --reject`), and no packet tells the witness which it is. So the other side leaves
evidence: a leader with an absent voter records its commit position in the object store (`CommitRecorder`), and a chosen log that ends before one may have lost transactions.
The first record follows within 50 ms, and the interval grows to 5 s in four minutes. With current disks no record is ahead of the logs, so this refuses nothing that is safe.
`RecoveryEvidenceTest.firewallThatRejectsConnectionsDoesNotProveThatTheOthersHaveStopped` tests it.

**What remained,** until [J9](j9-refused-connection-counts-as-an-ended-process.md). Behind such a firewall, a copy still passes if it was taken after the last record, or the leader had no object store. And the witness can lack the last
milliseconds before the process ended. So whenever a restarted member is involved, the message still says that nothing is lost only if its disk is current.

**Test.** `RecoveryEvidenceTest.restartedMembersDoNotProveThatAStoppedOneHasNothingMore` and `memberThatWasCutOffDoesNotProveThatARestartedOneHasItsDisk`. Two tests of the longest log ran the
command in exactly this state without `--lost-nodes`. They now expect the refusal first, and still tolerate no loss.

**Cost.** After a full stop with one lost node, or if a second node went silent too, the command needs `--lost-nodes`.
