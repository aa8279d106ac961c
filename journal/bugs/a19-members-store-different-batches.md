# A19: members did not compare their copies of a batch

**Found by** reading [the design](../decisions/sender-ordered-log.md), and reproduced by `tools/repro/log/members_store_different_batches.py`.

**How it showed.** A proxy changed one letter in the batches on their way to node 2. All were acknowledged, and at one snapshot node 1
answered `parcel-kxqz-1` and node 2 `parcel-kxqy-1`. TLS excludes such a change on the network, but not a faulty sender.

**Cause.** A term and an index identify an entry only if its author writes one. The ingest protocol had no checksum either.

## Fix

Each member computes a running digest of a term's entries, without the `Contact`, which differs between members. It starts at an Open entry
of version 3, which a leader writes only at feature level 2. An epoch that is open when the level rises is closed. Digests are derived, so only
a snapshot stores one.

| Where | Rule |
| --- | --- |
| Notices and acknowledgements | They count once this log has the same digest at their index. `DigestMatcher` keeps those that are ahead. |
| Appends | A follower never replaces an entry of the current term, because the leader may be the minority. It reports the difference, and the leader seals. |
| Relays, and entries in votes | They are dropped if the logs differ. |
| Votes | One with different entries counts toward no majority, unless the candidate knows its own to be committed. With all votes, a candidate wins if no other branch can have been saved. |
| Changes of voters | They wait until the epoch is committed. A leader in the minority could otherwise remove a member that outvotes it. |

Every message of the ingest protocol has checksums too, if both sides are of this release. That protects a cluster of one node, relayed
delivery, and acknowledgements. They include the request's checksum, since one bit turns `shard_1` into `shard_3`. A mismatch closes the
connection, and the sender repeats its items.

## With a lost disk

At first the longer log won a tie, and the simulator skipped disk losses while copies could differ. A review of the tests found that skip.
The script's `--lose-disk` shows the result. If A and B have saved one copy, C has another, and B then loses its disk, C's copy could win in three ways:

| Way | Rule now |
| --- | --- |
| A and C tied, and C's log was longer. | A restarted member that lacks the entry counts for each branch. If that gives two branches a majority, nobody wins, and `system.sources.error` asks for `admin recover`. A member that knows its copy to be saved still wins. |
| B caught up from C or from the sender, and the two outvoted A. | A member stores the index of the first entry that it has appended while unconfirmed. From there on, it counts as lacking the entries. |
| C led, confirmed B on a heartbeat of A, and saved its copy with B. | The third member must have the leader's entries up to the barrier. |

The logs cannot decide the first case: they look the same whichever of A and C had saved with B.

## Without a lost disk (open)

The script's `--restart-third` gives A the copy X and C the copy Y, and restarts B, which has neither, on its own disk. The source then waits for
`admin recover`, although nothing was saved. The simulator reaches that state too, so it runs the command for a source whose sender gave out different items in its last term.

No rule of the election can avoid that. These three histories end with the same disks, and the same memory on A and C:

| History | Must win |
| --- | --- |
| B never had the batch. | Either |
| B synced X and counted A's notice. It answered a query with X, and its own notices were lost. It restarted on a copy of its disk from before the batch. | X |
| The same, with Y and C | Y |

Any choice in the first history is thus a silent loss in one of the others, and both are within the promise of one old disk. The sender is no witness: it is the faulty party, it may be gone,
and a query can see a batch whose acknowledgement never arrives. Only two changes would separate the histories:

- Trust a restarted disk. That loses saved data after a restore of a disk, even with a correct sender.
- Serve and acknowledge a batch only once a second member has synced that it is committed. That adds a sync and a round trip to every change of every sender, and replaces the commit protocol. It was not built.

The source therefore fails closed, with an error that names the command.

## Rejected

| Design | Why |
| --- | --- |
| Only a checksum from the sender | It does not catch a sender that encodes twice, and senders of 0.3.0 have none. |
| A digest only in notices | The leader's next append or term commits the different entries anyway. |
| The leader's copy wins | Two followers save without it. |
| Refusing every vote with different entries | Three logs that all differ, or any two after a full restart, would never elect a leader. |
| Syncing each commit before its acknowledgement | It would decide every case, but doubles the latency of all senders for the sake of a faulty one. |
| An unconfirmed member takes only committed entries | It needs no stored index, but a leader whose two followers have restarted could confirm neither. |

## Tests

Nine cases of `DivergentCopiesTest` fail without digests, and eight more without the rules for a lost disk. The random simulation has a fault that gives members different items.
It found that prefetched batches were also identified by index and term, so that a replica could replay the copy that its log had replaced (2 of 1,400 seeds).
`IngestCodecTest` flips every bit of a message. The script's `--without-checksums` leaves the members to find the difference.

## Cost

A CRC-32C of each batch on the log thread and at each end of a connection, 8 bytes in most messages and for each entry on the heap. A
difference costs an election. If two members differ and the third is down, the source waits for it, and `admin recover` announces a loss. If the third has
restarted without the batch, the source needs that command and a reload even if no disk was lost, because an old disk looks the same. A member that rejoins
during an epoch syncs one more record, and waits until the third member has the barrier.
[H312](h312-restart-beside-a-stalled-disk.md) covers a third member whose disk is stalled. Without checksums, a damaged copy
that reaches a majority first, as by relays, is the one that all replicas keep.
