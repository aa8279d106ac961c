# J9: a refused connection counted as an ended process

**Found by** listing every use of a refused connection after [J8](j8-revocation-trusts-refused-connections.md). A firewall, a Kubernetes Service
without endpoints and a wrong address all refuse connections while the node runs.

| Use | How it showed | Now | Test |
| --- | --- | --- | --- |
| `admin recover` | It trusted an old disk, and discarded three saved transactions: `operator/recover_trusts_a_restored_log.py --in-place --reject --without-store` | An absent member needs `--lost-nodes`, unless every majority includes a member that kept running. | `RecoveryEvidenceTest.firewallThatRejectsConnectionsDoesNotProveThatTheOthersHaveStopped` |
| A node's start | An empty node took the id of a paused one with the only log, which then stopped: `operator/empty_node_trusts_a_refused_connection.py` | It waits for `admin replace-node`. | `NodeTakeoverTest` |
| Leases for silent peers | A cursor behind the partition lost its checkpoint. | A refusal counts as silence. | `PartitionedLeaseTest.otherSideKeepsTheSnapshot` |

Three uses remain. `GatewayMonitor` can only fail a cursor, and `Delegation` only marks a peer as unresponsive, as silence does. A node that finds
the store under a new name waits for peers whose ports accept connections, and treats a refusing one like a silent one.

## Recovery

[A12](a12-recovery-trusts-an-old-disk.md) had kept the guess to spare one lost and one restarted node the option, and had narrowed the gap with commit
records in the object store. They cannot close it while the store is down. They stay, because they reveal old disks when every member is reachable.
Reports still have `mayHaveBeenCutOff`, always true: release 0.4.0 reads its absence as false, and would trust every running member during an upgrade.

## Takeover

An id is free if its holder cannot have the only copy of a transaction, if its process is proven to have ended, or if the operator has fenced its disk.

- **The only copy.** The old rule counted every member that answered a probe. That includes an empty replacement, so replacing one node freed the
  next one's id. A node on a replaced disk now marks its answers until it has been ready.
- **Proof.** A process records its start and its graceful stop in the store. A missing pid is proof only in the same boot and PID namespace, and for the
  same user. This replaces the record of loopback addresses, which took an equal host name with another boot id for a reboot; two pods can share a name.
- **The fence.** `admin replace-node` changes only the disk that it has probed, and a claim fails if another disk has registered since the check. Of two
  waiting nodes, one starts.

**Rejected.**

- Requiring the command even after a proven end. No node can be evicted then, the old disk can still return, and `admin recover` still announces the loss.
  The documented recovery from erased disks would have gained one command for each node.
- Marking the stop in the start's own object. A delayed write would then declare the next process stopped.
- Letting `admin recover` on a waiting node fence its predecessor. That is the command which discarded the paused node's transactions. Only `--lost-nodes` fences.

**Cost.** One lost and one restarted node need `--lost-nodes`. After a crash that loses most of a source's disks, each replacement on another machine or in
another container needs `admin replace-node`. A stopped node retains a checkpoint for two minutes, and holds the horizon until the next checkpoint.
