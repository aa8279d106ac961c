# Planned restarts and the warm state

## Problem

A rolling restart at peak rate had a p99 lag of 71 to 181 ms, and adding a node refused 29% of the dashboards. A stopping node left its sources
with one serving replica. Three timers guessed when a node was warm: 5 s for leaderships, 20 s for the balancer, and 15 to 30 s for queries.

## Choices

| Question | Chosen | Rejected, without a measurement |
| --- | --- | --- |
| Where the roles go afterwards | Back to `Placement.original` | A drain and a rebalance, which would give the node other sources than those in its file cache |
| Votes | They move to a spare node | Promoting only the log-only member. It saves four changes of voters per source, but a second slow node would show. |
| What compiles the code | The real log, replay and copies of real queries, while nothing waits for them. `FlushWarmup` encodes real rows. | A synthetic workload on a private store, whose types would differ |
| When a replica is warm | After a window of 3 s without warm-up work (`WarmUpMonitor`) | Longer timers |
| Arrivals per node | Up to a weight of 8 | Two, with which adding a node to 48 small sources was estimated at 3 minutes |

`/health/warm` first followed every replica. A restart gives all other nodes new replicas, so a readiness probe would have removed them all. It now stays 200.

A leader still waits until its preferred successor has kept up for 5 s. That timer was not removed.

## Measurements

These are single runs of `bench --rate 100000 --rows 4000000 --sources 12 --memory 2g` on a shared 32-core machine. No answer was wrong.
The changes were not measured one by one, nor against the previous release.

| Scenario | Commit | Load average | Result |
| --- | --- | --- | --- |
| `rolling-restart --nodes 4` | 2fa6cde6 | 86 to 150 | **Failed.** It took 146 s. p99 lag was 13 to 42 ms in each step of the first three nodes, but 533 ms in the fourth's start, and 627 and 500 ms before and after the event. |
| `add-node --nodes 4` | 1b294a0d | 4 at its start | Passed. It took 26 s, and p99 lag was at most 17 ms in each minute. |
| `kill-all` | 1b294a0d | Not recorded | Passed. SQL after 4.9 s, and fresh dashboards after 6.3 s. |

In the first, `prepare-restart` took 4 to 8 s. The restarted nodes' code was warm after 24, 11 and 10 s of work and once at the timeout of 30 s,
with 44 to 197 s of compiler time. No fixed timer fits that range.

Not measured: the pause of a connector's handover, and replicas that exceed memory.
