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

## Where a full-size restart is late

One run of `rolling-restart --nodes 4 --rate 1800000 --memory 16g` on a quiet 32-core machine, of b90684f5's code, was cut off in the third preparation. It had
p99 lags of 48 and 56 ms by minute, and 43 refused dashboards of 3,600. Debug logs and each thread's CPU time gave this timeline:

| Phase | Probes over 50 ms, nodes 1 and 2 | Worst (ms) | What ran |
| --- | --- | --- | --- |
| `prepare-restart` | 9, 17 | 98 | 36 changes of voters, and 24 restores at up to 8 a node |
| The JVM's start | 27, 9 | 75 | The move of the heap into huge pages. Another node had a delay of 45 to 50 ms in every stage. |
| The return of the roles | 56, 86 | 158 | 36 logs and 24 restores at once. The new node used 12 of the 24 shared cores: 3.7 for the compiler, 3.2 for restores and 1.5 for reads and prefetch. |

The guess that the first preparation runs cold code was not confirmed: its p99 was 40 ms here, against 231 ms in the earlier run, despite 287 deoptimizations in its first second.

| Change | Reason |
| --- | --- |
| Returning replicas obey the bound on arrivals | The preparation moves as much under that bound, with a fifth of the late probes. |
| A prefetch has the priority of its replay | It ran at the normal priority for a replica that nothing waited for. |
| The heap is allocated at a low priority | It uses up to 16 threads. |

No gain of these changes, or of those for a power loss, has been measured: they show only at full size.

**Not built:** pacing the changes of voters further. Each delays its source by a few round trips, and the slowest source decides the lag, so simultaneous ones cost fewer late probes.

## A power loss on one machine

In one run of `kill-all --rate 3500000 --memory 16g` on the same code, dashboards were fresh after 53 s. The JVMs started in 3.4 s, read 608 MiB of log each in 2 s, and had leaders 1 s later.
The senders' backlog was saved at 4.65 million changes a second, on saturated cores, until about 30 s. Prefetch took up to 5.6 cores and the compilers up to 7.7.

- The lag was then still 19 s, and fell by about a second per second on cores that were partly idle. That fits one large source with a backlog in its log. A leader that only stores the log
  acknowledges without waiting for replay, and neither replica then had the normal priority for 20 s. Both now have it. The run did not record the leaders, so this cause is a guess.
- **20 s is out of reach on this machine.** The nodes' shared disk and cores save about 1.2 to 1.9 million changes a second more than arrive, so each second of the outage needs two to three more.
- A node could count the wait for leaders as a quiet window, and call its code warm. It now needs at least as many running replicas as waiting ones.

## False reports of missing checkpoints

A slow follower counts as caught up before it has the leader's last entries, so it restored checkpoints that had been replaced and deleted. It logged an error and asked for a repair every 500 ms,
for up to 23 s. It now waits until it has the entries that were committed at the failure (`ReplayErrorTest`).

## The upgrade from 0.4.0

No message or format lacked its gate. Reports have two new flags below feature level 3, which 0.4.0 ignores.
With one new node and two of 0.4.0, TPC-H and the three analytic suites equal DuckDB through a gateway of each release, and `DifferentialTest` and
`QueryStructureTest` pass. `OptimizerTest` fails there only where it expects a swap of join inputs, which needs level 3.

These ran at small rates, on a machine with a load average near 200:

| Check | Commit | Result |
| --- | --- | --- |
| `rolling_upgrade_history.py`, with a rollback and five restores | 80c4e892 | Passed: every row, and 2,526 answers |
| `StoredFormatTest`, for four releases | 80c4e892 | Passed |
| The promise check with `--node-by-node` and a PostgreSQL source, and the restore of 0.4.0's backup | 80c4e892 | None of 28,787 answers was wrong, and nothing was lost. It failed on the lag before the upgrade, 343 ms. |
| The same, then kills of a leader and of all nodes | 41726067 | None of 39,700 was wrong. It failed on that lag too, and on one `55000` for a gateway that had not loaded new DDL within 0.4 s. |

Three earlier attempts gave no result: the recorder twice timed out in 0.4.0's initial load, and the script reached its time limit in the restores. A fourth ended on a bug of the recorder.
