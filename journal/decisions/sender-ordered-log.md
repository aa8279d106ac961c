# The sender orders the log

## Problem

Every change passed its source's Raft leader, and a snapshot is as old as the slowest source. On six 8-core machines at
3.5 M changes/s, p99 lag was 64 to 151 ms, and a paused leader cost 690 ms. In a prototype of eight message patterns, only
writing from the sender to all three members hid a stalling node.

## Options

| Option | What it needs |
| --- | --- |
| Two logs per source: batches by epoch and number, and a Raft log of Open, Seal and Close entries | Positions of two parts in replay, checkpoints, truncation, backup and recovery; a migration of old logs; its own catch-up protocol; rules for restarted members beside Raft's |
| **One log, in which the sender writes the rest of a Raft term** | A way to log the leader's entries during an epoch, and elections that work while the logs grow |

The first was not built. The second keeps Raft's argument: a term and an index identify an entry, and an entry is committed
once a majority has synced it in that term. Only the author of the entries changes. Replay, checkpoints, recovery and stored
logs needed no new position. The rules of the two-log design map as follows.

| Rule | Here |
| --- | --- |
| Seal | Entering a later term, which is durable before the vote |
| Restart, Ready | A notice counts only once its member is confirmed, and a member serves only after committing what it then held. |
| Complete | Confirmation waits for a Barrier entry, which the sender numbers after everything that it has sent. |
| Close | The election. A voter that is ahead attaches its extra entries to its vote. |
| Notice, Truncation | Raft's term check and snapshots |
| Rejection, Fencing | `EpochSender` and `EpochController` |

The price is that the loss of a leader ends the epoch, 350 ms later, with a pause of about three round trips. As in the
other design, the members trust the sender not to use one number for different bytes; one that does can make the replicas of
its own source differ.

## Result

Six 8-core machines, two generators, 3.5 M changes/s, 50 M rows and the default queries; one run each. The faults hit one node,
and 90 probes a second ran on the other five. Cells are the range of p99 lag over 10 s intervals, with the maximum, in ms.

| Phase | Through the leader (0.2.0) | Sender-ordered, with this release's other changes |
| --- | --- | --- |
| No fault | 76 to 81 (144) | 33 to 47 (88) |
| The interval after the warm-up | 112 (218) | 229 (304) |
| SIGSTOP for 50 to 200 ms every 2 s | 199 to 272 (322) | 41 to 48 (84) |
| SIGSTOP for 8 s, then SIGKILL | 799 (857) | 59 (74) |
| The rejoin | 105 to 138 (207) | 63 to 180 (210) |

After SIGKILL of all six nodes, p99 lag was back at 71 ms 30 s later.

Three causes of lag remain. Single connections from a generator stall for 130 to 250 ms several times a minute, which shows when
a second member is slow or rejoining. The benchmark's process sends up to 300 ms late around its garbage collections. And a sender
that is short of bandwidth costs 0.5 to 2 s of lag whenever one of its sources tries direct delivery again.

## What failed

- Closing the epoch for each control entry was ruled out by arithmetic: 48 sources write more than five checkpoints and
  announcements a second, and each pause would delay every snapshot. They go through the sender instead.
- After a restart of all nodes, the cluster elected for ever. The followers waited for a Barrier, the Barrier for the sender,
  and the sender for an Open that only confirmed followers could commit. Before Open commits, no item exists, so none is needed.
- Transfers of leadership failed about one time in four, because the old leader appended one more item and then refused its
  vote. That is why votes carry entries.
- Each seal restarted the 5 s that a follower must serve before it takes over, so a source whose senders changed often never
  returned to its preferred node. A seal also replaced the uploader, which would have discarded the very checkpoint for which a
  full log seals. Both now survive a seal.
- A member with more sources has a smaller window. It dropped items that the sender, using another member's window, resent
  every 100 ms. The sender now uses the smallest.
- Followers kept an answered request for an epoch, and opened it again when they won an election: 270 ms of lag per transfer.
- The first run on six machines collapsed to 40 s of lag. A sender with 26% CPU steal fell behind, members asked for relays after
  20 ms, two peers answered, and each repeated a 4 MiB window every 100 ms. Control entries waited behind unsent batches, so
  leaders sealed. Now one peer relays 512 KiB at a time and repeats after 1 s, the sender stops writing to a member that gets
  relays, and it numbers a batch only when it can send it.
- A transaction that continued across a failover kept replay from reaching the new uploader's entry. With a full log, nothing
  could advance. The leader now abandons such a transaction after 2 s.
- A member that receives a batch late must not take it for a recent contact, or lag is understated. Exchanging receipt times
  needs clock offsets between members. The sender's own monotonic time, converted from the safe side, is simpler.
- Asking for relays after 15 ms when a source depends on one connection gained nothing: p99 was 49 to 62 ms under stalls and up
  to 258 ms during a rejoin.
- One delivery mode for all sources of a process, tried again after 20 s, still had p99 of 69 to 603 ms with a capped generator. It
  also left the other generator relaying after the preload, so it was dropped.
