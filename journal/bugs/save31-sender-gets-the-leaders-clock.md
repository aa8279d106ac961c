# SAVE31: with a fast leader, a future timestamp could take valid transactions with it

- **Found by** an independent test of the cluster under overlapping faults, by reading the code.
- **Symptom.** None was seen on a cluster. A batch is refused whole, so valid transactions before one with a future timestamp would be refused too.
- **Cause.** A sender ends its batch before a timestamp that may be refused. It estimated that limit from the leader's clock, and the nodes apply the cluster's.
- **Fix.** The leader reports the cluster's clock when it opens a stream.
- **Cost.** None. That clock can still be 1.5 s ahead of the median on a fast leader, and the sender's margin is 0.5 s.
- **Test.** `ClusterClockTest.leaderWithAFastClockReportsTheClusterClock`.
