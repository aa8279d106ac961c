# A19: members do not compare their copies of a batch (open)

**Found by** reading [the design](sender-ordered-log.md), and reproduced by `tools/repro/log/members_store_different_batches.py`.

**How it shows.** A proxy changes one letter in the batches on their way to node 2. All are acknowledged, and at one snapshot node 1
answers `parcel-kxqz-1` and node 2 `parcel-kxqy-1`. TLS excludes such a change on the network, but not a faulty sender.

**Cause.** A term and an index identify an entry only if its author writes one. The ingest protocol has no checksum either.

**Not fixed.** These designs were compared by reading, and none was built.

| Design | Why it is not enough |
| --- | --- |
| A checksum from the sender | It catches damage in transit, but not a sender that encodes twice. |
| A digest in each notice | It keeps a differing member from committing during the epoch. The leader's next append or term commits its entries anyway. |
| Comparing replicas at each checkpoint | They answer differently until then. |

**What a fix needs.** A running digest in each entry, computed without the `Contact`, which differs between members. It must be checked in
`Delegation.computeCommitIndex`, `Leadership.onAppendResult`, `FollowerRole.onAppend` and `getVerifiedIndex`, and in relays and the entries of
votes. A member that differs must truncate within a term, which `GroupLog.removeFrom` does not make durable. Two voters that differ cannot
tell which version the third has saved, so that election must wait for all three. The entries and the messages change, so all of it
depends on the feature level.
