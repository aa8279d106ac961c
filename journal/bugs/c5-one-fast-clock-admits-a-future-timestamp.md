# C5: one node's fast clock admitted a timestamp an hour ahead

**Found by** an independent test of the log: `tools/repro/log/fast_node_clock_admits_future_timestamp.py`.

**How it showed.** The source's watermark stayed 3,582 s ahead, and its later commits were invisible for that long.

**Cause.** Each member compared timestamps with its own wall clock, and a member that had refused a batch took it from one that had accepted it.

**Fix.** Members use the median of all nodes' clocks, from the reports that they already exchange. An unreachable node counts with its last report. A
member's own clock counts if it is at most 1.5 s later than the median, since a report can be that old. A refusal that the member's own clock does not
confirm is temporary, because the reports that arrive after a partition make the other clocks look slow.

**Rejected.** Requiring a majority to accept each batch changes the log's protocol, and does not cover a connector inside the leader. With two nodes there is no
majority: the later clock counts, since the earlier one would end correct senders.

**Test.** `ClusterClockTest`.

**Cost.** One volatile read and one more clock reading per batch. If one node is up to 1.5 s fast, the limit is that much later.
