# The bound on lag

## Problem

A gateway must refuse a stale snapshot although it cannot read the sources' clocks, and any clock may be wrong or jump.

## Options

| Option | Result |
| --- | --- |
| Only the sources' timestamps, advanced by monotonic time | Immune to the gateway's clock, but a backlog that delays all senders equally looks fresh. |
| A history of receipt times on each gateway | A gateway that has just subscribed has none. After a backward jump the simulator saw 75 ms reported for 1.9 s. |
| Chosen: the leader logs its estimate of the source's clock, and the gateway's wall clock counts too | With one-way delays up to 8 ms, the bound is within 6 ms of the true lag (`WatermarkTest`). Skew adds to it in full. |
| Not built: measure each sender's clock with round trips on the ingest connection | It would remove the gateway's clock from the bound. It needs a change to the ingest protocol. |

## The cost of skew

On virtual machines without NTP, whose clocks agree only within tens of milliseconds, runs with a client-measured p99 lag
of 36 to 50 ms had from 0 to 68% of their dashboards refused at a limit of 50 ms. We first suspected the estimate of the
source's clock. The cause was two gateways whose clocks were 64 and 95 ms ahead of the sender's: synchronizing them
during a run took refusals from 62% to 0 at the same lag. A refusal now names the offset in either direction.
