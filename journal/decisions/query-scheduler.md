# Query scheduler

## Problem

One node runs replay, 200 probes and 40 dashboards a second, and scans that want every core. Replay must not wait for a
query, a probe must not wait for a scan, and 600 clients may stop reading at any time. Thread wake-ups are expensive on
our machines (CPU steal reached 50% in prototypes with many of them), so a tiny query must not wake many threads.

## Design

Query code is ordinary blocking code on platform threads, and a thread runs only while it holds one of a fixed number of
slots. It gives the slot up when it blocks, or between morsels for a request with an earlier deadline.

Two alternatives were considered and not built:

- **Operators as state machines on a fixed pool**, as in Trino. It needs the fewest threads, but every operator must be
  able to stop and resume at any output batch. Correlated subqueries, recursive CTEs and recursive spilling, which are
  plain loops here, each become a state machine.
- **Virtual threads.** They share carriers with the sessions, so they can have neither a lower OS priority nor an order.

The cost of our choice is a thread for each suspended query. A query that has output rows gets no more helper threads
while 64 threads are waiting for clients.

A query stays on one thread for its first 2 ms of CPU time. The first version counted elapsed time. On a busy machine,
preempted probes then looked long, and helper threads took 9% of the probes' samples. It now counts thread CPU time.

## OS priority

Wake-up delay of a normal thread that sleeps 1 ms and works 0.5 ms, on one core with three spinning processes (Linux 7.3,
a shared and busy machine, 2,000 wake-ups, two runs):

| Spinning processes | p90 ms | p99 ms |
| --- | --- | --- |
| None | 0.13, 0.14 | 0.22, 0.47 |
| Nice 0 | 2.5, 2.6 | 12.2, 12.2 |
| Nice 10 | 0.07, 0.09 | 4.0, 4.0 |
| Nice 19 | 0.09, 0.11 | 0.13, 0.16 |
| `SCHED_IDLE` | 0.10, 0.12 | 0.26, 0.76 |

Lower is not free. A descheduled query thread holds up the JVM's safepoints, and so replay too, and on a saturated
machine queries get 1.5% of a core at nice 19. We use 10.

**Wrong guess: all query threads can be low priority.** At 3.5 M changes/s on 24 cores, probe p99 was 65 to 100 ms while
an analyst scan ran. A probe was first in the queue, but it needed a scan thread to run and yield its slot, and then a
core of its own, both at nice 10. Now the first thread of a short query has normal priority and may take an extra slot.
An unprivileged process cannot raise a priority again, so a thread is lowered once, when its query becomes long, and idle
threads are pooled by priority. A new thread inherits its creator's priority. A test found that low threads were creating
"normal" ones, which is why a separate thread starts those.

## Sixty scans beside the change load

At 3.5 M changes/s, `--scenario concurrent-scans` gave a p99 lag of 143 ms, a dashboard p50 of 556 ms and 440 refusals. Each
thread's CPU time and run queue wait, from `/proc/PID/task/*/schedstat`, and a profile showed four causes.

- **Nice values did not apply between nodes.** Each local node had its own session, and Linux's autogroups give each session
  the same weight. One node's scans competed as equals with another's replay. Temporary clusters now share a session.
- **Dashboards and scans shared the slots**, and a dashboard's helpers had nice 10 like the scans. They now have separate pools.
- **A low priority does not keep cores free.** Replay threads waited 7.6 cores' worth of time for 5.6 cores of work. The
  background pool now shrinks while its own threads wait for cores. That signal needs no knowledge of the other processes, and
  unlike elapsed time minus CPU time it ignores waits for I/O.
- **One kernel allocated every vector.** In one run, the masked Vector API addition of `countGroup` was compiled without its
  intrinsic. It was 16% of the dashboards' CPU, and young collections ran about ten times a second. It is now a plain loop.

Consecutive 10 s phases of one run over 200 M rows, after those changes, on an otherwise idle but slow 32-core machine without
AVX-512. The tables grew meanwhile, so later phases are at a disadvantage.

| Background slots per node | Lag p50 / p99 (ms) | Dashboard p50 / p99 (ms) | Replay's run queue wait (cores) |
| --- | --- | --- | --- |
| No scans | 17 / 56 | 16 / 47 | 3.2 |
| Adaptive, from 12 down to 2; two phases | 20 / 41; 21 / 65 | 20 / 155; 22 / 488 | 5.4; 7.1 |
| 12 | 64 / 257 | 59 / 291 | 13.0 |
| 4 | 33 / 146 | 35 / 166 | 10.1 |
| 2 | 30 / 80 | 30 / 93 | 9.3 |
| 8, with the existing threads moved to `SCHED_IDLE` | 43 / 253 | 42 / 344 | 9.4 |

**`SCHED_IDLE` was no better, and is dangerous.** Threads took up to 113 ms to reach a safepoint, which stops replay, and an
unprivileged process cannot raise such a thread again. With 12 slots at nice 10 it was up to 123 ms. The twelve longest waits all fell
in those two phases.

Four later changes were measured together: dashboards stay in the foreground for 200 ms
instead of 50, on a third of the slots; their [refreshes](aggregate-cache.md#refreshing-ahead) run in the background; foreground
threads have a 1 ms time slice; and the oldest scan goes first.

With all of them, at c1aa4d6 on the slow machine, the scenario **still misses**. Over 200 M rows, p99 lag per 10 s was 22 to 43 ms
before the scans, and 385, 1,423 and 1,059 ms with them. Dashboard p99 went from 20 to 146-290 ms, with 853 refusals, at 5.3 scans/s.
Replay then used 7.6 cores and waited for 14, and storage jobs used 3.5. The pool's minimum of three slots per node is probably too
much there, but with fewer the scans would exceed 30 s. Over 100 M rows on a faster, shared machine, the second 10 s of scans had a p99
lag of 44 ms against 39 without, and a dashboard p99 of 41 ms against 30; the first 10 s had 48 and 153 ms.

**Wrong guess: deadlines of 20 and 100 ms order dashboards before scans.** With 60 scans waiting, every deadline was in the past, so
the order was that of arrival and a cold dashboard took 1 to 4 s. The steps now exceed a round of the queue.

## Fixed cost of a query

`SELECT count(*), sum(a), sum(b)` over 48 sources of 500 rows on 3 idle nodes, through `pgbench -M prepared`, on 4 shared
cores. CPU is that of all three processes, minus their idle rate.

| Rate | Latency | CPU per query |
| --- | --- | --- |
| Back to back | 0.66 ms | 0.6 ms |
| 200/s | 1.6 ms | 1.5 ms |

The aim was 1 ms at 200/s, so that is a miss. The profile is flat. A probe is one message to each other node and one
back: it takes no lease, and its batch and end share a message. Writing the plan with Jackson was 10% of the query threads'
samples, so both ends now cache the encoded form.

### Fewer messages

On 100 nodes, a probe that took over 100 ms also sent a lease, polls and a release to every node, which made the next one slower.
Every gateway also asked every node for table statistics, in JSON, once a second. Now a fragment over small tables goes to a greedy
cover of the nodes, its plan is a 16-byte key, the gateway wakes once for all results, finished sources take no lease, and the
statistics interval grows with the node count.

The same probe at 210/s through all three gateways, with both versions running at once on 8 cores each of a busy machine:

| Version | Fragments sent per probe | CPU per probe, all nodes | Back to back, 6 connections |
| --- | --- | --- | --- |
| 0.1.0 | 2 | 2.5 ms | 3,250/s |
| Now | 1 | 2.1 ms | 3,610/s |

That is far from the aim of several times less. A third of the CPU is the seven wake-ups of a probe, and the rest is flat and runs
with cold caches. Running a tiny fragment on the network thread would save two wake-ups. It was not built, because even a tiny scan can
block on a page fault or an object store read, and that thread also answers the polls that detect a failed node.

**Small is decided by row counts, not by measured CPU time.** A cached dashboard over a huge table is also cheap. Moving it to other
replicas would make it scan, look expensive, and move back.
