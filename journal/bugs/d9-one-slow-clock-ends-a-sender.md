# D9: one node's slow clock and one election ended a correct sender

**Found by** an independent test of the log: `tools/repro/log/slow_node_clock_ends_sender.py`.

**How it showed.** With one of three clocks 10 s behind, `ingest` exited after a pause of the leader, reporting a timestamp in the future.

**Cause.** The slow member refused the batch by its own clock, and the sender took one member's refusal as final when the epoch ended before that batch.

**Fix.** Members use the [median clock](c5-one-fast-clock-admits-a-future-timestamp.md). The sender also reports a refusal only if enough members to block a
majority have sent one, which covers every other error of one member, such as a lack of memory.

**Rejected.** Making all clock refusals temporary would leave a sender with a wrong clock retrying without an error.

**Test.** `ClusterClockTest.leaderWithASlowClockAdmitsCurrentTimestamps` and `refusalByOneMemberDoesNotEndTheSender`.

**Cost.** An invalid batch can be sent once more.
