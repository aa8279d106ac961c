# The replicated log

## Problem

48 to 200 sources each need a durable, replicated log with a few milliseconds of latency. At the target each of three
nodes handles 12,000 to 25,000 entries a second. Thread wake-ups are expensive on the virtual machines that we use.

## Library or own core

All runs below: 48 groups of three in one JVM, pinned to 3 cores of a shared and busy 32-core EPYC machine, single runs.

| Option | What the run includes | Entries/s | Cores |
| --- | --- | --- | --- |
| Apache Ratis 3.3.0 (earlier research, other set-up) | gRPC and fsync; p99 69 ms at 25 MB/s | about 400 | 3.7 |
| MicroRaft 0.9, default executors | No network, serialization or disk: messages are method calls, and `flush` sleeps 0.5 ms. Commit p99 3.6 and 13.1 ms. | 9,600; 24,000 | 1.87; 2.72 |
| Own core | TCP, synced writes, validation, decoding and watermark reports for 2 KB entries, with an empty store | 9,600; 24,000 | 2.0; 2.3 |

MicroRaft accepts our clock, randomness and transport, but three things ruled it out. `RaftStore.flush` blocks, so a
shared write-ahead log needs a thread per group, which is where its CPU time goes. Its heartbeat period and timeout are
whole seconds. And it has no notion of a member that stores entries but does not count, which old disks need.

## Cycles

Every input only marks its group as changed. One cycle then processes all changed groups, sends one message per node and
starts one write. A cycle lasts at least a fixed time, during which producers do not wake the thread. The table is for
9,600 entries/s. Lag is the age of the minimum watermark on one gateway, and includes each source's 5 ms send interval.

| Minimum cycle | Lag p50 / p99, ms | Cores, three nodes |
| --- | --- | --- |
| 0.5 ms (chosen) | 8.4 to 8.8 / 13 to 15 | 2.0 |
| 1 ms | 9.9 to 10.5 / 15 to 18 | 1.7 |
| 2 ms | 14.0 to 14.9 / 21 | 1.4 |

The cost is nearly all per cycle and not per entry, so the saving does not grow with load, and we kept the latency.
Writing on the log thread would save two wake-ups per commit, but a leader with a slow disk could then not commit with
its two followers.

## Failover

Three real nodes with three light sources, on 3 cores of the busy machine. The gap is the largest age of any sender's
saved watermark, for a fault on each node in turn.

| Fault | Gap, ms | After followers stopped redirecting senders to a silent leader |
| --- | --- | --- |
| SIGSTOP | 996, 861, 1,293 | 674, 857, 709 |
| SIGKILL | 120, 112, 140 | 262, 209, 164 (the machine was busier: 71 against 41 without a fault) |
| SIGTERM | 47, 51, 32 | 62, 61, 88 |

A sender gives up on a paused leader after 400 ms, before the election, and a follower used to send it straight back.

`livemirror verify` at 1 M changes/s on a quiet machine showed gaps of 0.25 to 0.9 s when a node *rejoined*. A replica
counted as ready with up to 16 MiB of replay backlog, and took its leaderships back after 1 s with a cold JVM. It now
needs a backlog under 64 KiB, and waits 5 s. We have not measured that change under load.

## Preallocation

The design asked for preallocated segments. With `O_DIRECT` and `O_DSYNC` on this machine's ext4, 1,000 writes each:

| Write | Append, p50 / p99 ms | Overwrite, p50 / p99 ms |
| --- | --- | --- |
| 8 KiB | 0.37 / 0.5 to 0.6 | 0.16 / 0.3 |
| 128 KiB | 0.39 / 0.7 | 0.22 / 0.4 to 0.7 |

Filling a segment with zeros would write the log twice exactly while it grows, to save 0.2 ms. Segments therefore grow
on first use and are overwritten from then on, which is the steady state after one checkpoint interval. The earlier
research measured 1.7 against 0.5 ms for 512 KB on a cluster machine, so this costs more there.

## Idle sources

Segments are freed in order, so the oldest live entry of any source holds all later segments.

1. First version: an idle source wrote a checkpoint every 60 s or after 2 GiB of log, and the few entries after a last
   checkpoint were copied to the head of the log. With two idle sources the benchmark used 7 GiB of log on three nodes at
   1 M changes/s. By arithmetic, 200 sources with only heartbeats would also have kept 3 million headers on the heap.
2. Chosen: a checkpoint stays valid across entries that change no data, so each member moves its snapshot forward by
   itself. That needs no object store, no entry and no copying, and removed more code than it added.

A wrong turn in between: a node with a full log handed over its leaderships. In an object store outage they ended up on
the member that does not serve, which cannot write the checkpoint that frees the log. The simulator found the deadlock.

## Replay threads

A work-stealing pool woke a thread for almost every batch and moved sources between cores. `AffinityPool` keeps a source
on one thread and packs sources onto few threads, until a task has waited 1 ms. With an empty store at 9,600 entries/s,
the replay threads went from 0.34 to 0.10 cores, at the same lag.

In the full benchmark at 3.5 M changes/s on a quiet machine the gain was not clear: replay used 7.0 cores against 7.3,
and p99 lag was 50 ms against 42 in one run each, on a host that was noisy in the first. We had guessed that moving
between cores explained replay's fixed cost per batch, and it does not. `BatchingPool` later replaced that pool;
see [lag-tail.md](lag-tail.md).

## Decoding once on the leader

The leader decodes each batch to validate it, and both serving replicas decoded it again. The leader's replay now reuses
the first result, unless a table changed in between. In CPU profiles of one node under `livemirror bench --rate 250000
--no-queries` on 3 saturated cores, decoding on the replay threads fell from 0.45 to 0.26 of the time in `applyBatch`.

## Open: reading a backlog

A replica that falls behind by more than its window reads each entry back with one direct read. In the first of those
two profiles, with entries of about 1 KB and a backlog of many seconds, the reads cost 0.9 of the replay threads' time.
Entries are ten times larger at the target rate. Buffered reads would share read-ahead between sources, but we did not
want to mix them with direct writes to the same files.
