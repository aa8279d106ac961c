# Two unavailable members, and nodes that cannot save

## Problem

With a majority of intact logs running, a source was still down after 150 s when one node died and a second restarted 10 s later, and after 145 s when one node stayed away
after a power loss. Both needed `admin recover`. A node with a full disk stayed `up` and warm, so one more crash had the same effect.

## Replacing a silent member's vote

| Option | Result |
| --- | --- |
| Add a fourth voter | The majority is then all three that run, so a restart of the leader still stops the source. |
| Remove the silent node from the placement, as a planned restart does | A node that was paused for 4 s would discard its log and restore its replica. |
| **Add a log-only member, and let the leader take the vote of whoever does not respond** | The silent node stays a member without a vote, which the log already supported for newcomers. No format changes. |

The first two were rejected by argument. In `SecondFailureTest` the vote has moved within 10 s, also if the balancer's node is the dead one.

## Disks that never roll back

Starting such a member as confirmed would let it serve what an obsolete leader knows, which can be below the watermark that was saved before the restart. So it is only *intact*:
its vote counts, and it is its own witness, but it still takes the leader's barrier before it commits or serves.

The evidence that a log is incomplete has to outlast restarts. Recovery cuts off a corrupt suffix for good, and registration accepts a copied disk for good, so a second start
would find nothing wrong. A marker file precedes both, until each group has saved the fact in its state.

A member reported its fence of `admin recover` before it had saved it. After a power loss it was intact again, and formed a quorum behind the command's back
(`intactMemberKeepsItsReportedFenceAfterAPowerLoss`). It now reports only a saved fence. Other members need not wait, because a restart fences them anyway.

## Five members

The rule of confirmation counted any member as a witness, which is right for one old disk. With two old disks of five, each was the other's witness before an obsolete
leader, which could then commit over saved entries. One unconfirmed witness is now discounted (`twoOldDisksDoNotLetAnObsoleteLeaderConfirmThem`).
An election by four restarted members of five would tolerate only one old disk, so it still needs all five or intact logs.

`QuorumSimulationTest` passed seeds 100 to 1,099, a quarter with each of its variants. With the log's short path, each variant passed seeds 2,000 to 2,099.

## What remains

- Three nodes have no spare voter. Shrinking to two voters would cover that case, but would stop the source where a paused member and one other could have continued.
- Damage to an intact log's last write looks like a torn write. A second sync per write would tell them apart, at the cost of latency; distrusting every torn write would end the setting's use after a power loss under load.
- The balancer weighs disk and memory only as a threshold, and moves nothing away from a node that is merely full.
