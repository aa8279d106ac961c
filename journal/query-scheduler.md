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
