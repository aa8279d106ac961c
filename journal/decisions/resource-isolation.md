# Reserving replay's memory, CPU and disk

## Problem

Legal inputs ended a node: 2,000 updates that omit a 1 MiB value, 491 open cursors, a sorted cross join, one large constant,
and 285 cached plans. Sixty scans at 3.5 M changes/s gave a p99 lag of 0.4 to 1.4 s.

## Replay

Bounding slices by bytes was not enough: a batch was still applied without a pause, and updates that each supply another
column make one row larger than any budget. So a batch is applied in steps, long values bypass the heap, and a row that does
not fit is written to a local file. Sharing an omitted value by reference would save the copies, but would tie write buffers to
the lifetime of files, and was not built. The 2,000 updates therefore still write 2 GB on each replica.

## Statements

The JVM's per-thread allocation counter would need no calls in functions, but it counts garbage, of which planning makes far
more than it keeps. Explicit reservations were chosen, with a guard on the whole heap for what they miss.

The generator of expensive statements found what reading had not, on `1g` nodes:

| Finding | Change |
| --- | --- |
| A growing computation took the budget to 100%, so reservations of 512 KiB failed | The last tenth is for reservations up to 1 MiB |
| An `IN` list of 100,000 values needed 25 MB of a 14 MB pool for sessions | Sessions use the query budget |
| A node reached 1,242 MiB in 7 minutes. At 1,045 MiB, the JVM knew of 861: 312 of native buffers, and stacks had peaked at 92. | A fixed `mmap` threshold for `malloc`, long rows in slices between nodes, and a connection limit by memory |

## CPU

The first throttle cut both pools to a sixteenth or an eighth of their slots whenever their threads waited for a core for a
quarter of their CPU time. `bench --rate 3500000 --rows 100000000 --duration 20s`, commit 14aadb5, 24 node cores, one run each:

| Scenario | Lag p99 by 10 s (ms) | Added scans per second | Node cores | Other |
| --- | --- | --- | --- | --- |
| `default` | 1,873, 42 | | 15.4 | Analysts took 3.6 s at the median. Log writes stalled 9% of the time. |
| 60 scans | 25, 943 | 0.95 | 16.3 | Log writes stalled 8% of the time. |
| 600 scans | 39, 79 | 0.75 | 18.3 | |
| 600 cursors | 705, 145 | | 17.1 | Each fragment was polled every 100 ms. |
| `dashboard-overload` | Probes timed out | 29 | 15.3 | |

The guess that run queue wait means saturation was wrong: a third of the cores was idle. The throttle now also requires under
18% of the cores to be idle. Probes starved, probably because deadline order degenerates to arrival order once a round of the
waiting dashboards exceeds their delay of 50 ms. In the foreground, each doubling of CPU time now adds 500 ms.

The same runs at commit 23c7d44. The last column is how long the virtual machine's CPUs waited for its host.

| Scenario | Lag p99 (ms) | Dashboard p99 (ms) | Added scans per second | Node cores | Log stalls | Host wait (s) |
| --- | --- | --- | --- | --- | --- | --- |
| 60 scans | 37 | 41 | 6.65 | 19.3 | 2% | 99 |
| 600 scans | 144 | 271 refusals | 1.3 | 19.5 | 5% | 160 |
| `dashboard-overload` | 197; probes answered in 295 | 744 refusals | 15.6 | 17.4 | 12% | 541 |
| 600 cursors | 10,774 at the median | 796 refusals | | 13.5 | 19% | 51 |

Only the first meets the target. The stall with 600 cursors has not been isolated. Cores were idle, and each cursor pins
its own snapshot, so the cost of many pins is the first suspect.

A minimum of an eighth of the foreground slots proved too low. On one 8-core machine with three nodes, the JIT compiler fills the
cores after a start, and probes timed out for 30 to 60 s. `dashboard-overload --clients 80` there, at 400,000 changes/s, one run each:

| Minimum of the foreground | Lag p99 by 10 s (ms) | Probe p50 (ms) | Refusals |
| --- | --- | --- | --- |
| An eighth | 40 to 73 | 36 to 94 | 26 |
| Half, which was kept | 17 to 42 | 20 to 30 | 11 |
| All slots | 123 to 198 | 16 to 23 | 328 |

## Results of the other checks

At 23c7d44, six minutes of generated load peaked at 849 MiB. One node on a 900 MiB file system made its sender wait at 93 MiB
free, kept answering, and took the remaining rows once space was freed. Meanwhile its 33 MB checkpoint did not fit: on so
small a disk, the two units between the thresholds are less than the write buffers.

## A throttle by CPU time

That throttle took up to 0.8 s to shrink, and its minimum was three quarters of `query_threads`, so three nodes on one machine
saturated it for good. On a node that was saturated anyway, the two background slots at nice 10 got a fraction of a core, which cache
refreshes took first, and scans timed out after 30 s. A pool now gets the idle cores minus a headroom, and at least a fixed amount of CPU
time. The run queue's clock is no longer read.

With 50 M rows, 25 s of warm-up and 20 s measured, one run each on a host without steal. The two columns ran on different machines,
and both before [log segments were deleted gradually](paced-deletion.md#surplus-log-segments).

| Scenario | With the throttle: lag p50 / p99 (ms), log stalls | With the changes below too |
| --- | --- | --- |
| `default` | 9.6 / 41, 2.2% | 9.7 / 18, none |
| 600 scans | 10.3 / 51, 2.2%, at 32 scans/s | Not run |
| `dashboard-overload` | 10.9 / 76, 2.3% | 11.1 / 56, 0.9% |
| 600 cursors | 11.2 / 207, 1.4% | 10.5 / 69, 3.4% |

Profiles of the cursors showed four costs, which were removed together. The nodes went from 5.01 to 4.37 CPU seconds per million changes.

- Each new lease indexed all the others, under a lock that the log thread takes in each cycle.
- Each 100 ms tick woke every suspended cursor. Query threads had 16,900 context switches a second, and now 7,200.
- Each trim of a chain sorted all pins and rebuilt the sets of all of them.
- The horizon waited up to 10 s for a checkpoint. A busy source now writes one early, which raised storage jobs from 1.6 to 2.1 cores.

Under `dashboard-overload`, 35 of the 800 ordinary dashboards failed, and others waited up to 13 s. They shared their cost estimate with the
uncached runs of the same plan. With separate estimates 7 failed, probably because two slow runs put a dashboard in the long queue, where its
partial aggregates expire. Cacheable queries now have their own queues.

Limiting the background pool to the idle cores even for a single scan gave an analyst p99 of 80 and 199 ms in two runs, against 85 and
78 ms in 0.2.0, and no better lag. A pool below its guarantee therefore keeps all its slots.

## Why the 30-minute stress failed

Two runs on `1g` nodes had exhausted the heap. Waiting for the next failure was too slow, so a debugging build forced a
collection several times a second, subtracted the reserved bytes from the live ones, and dumped the heap when over 110 MiB
remained. Neither failure was reproduced, so these are the causes that the dumps show, on a heap of 384 MiB:

| Unreserved heap | Size in a dump | Change |
| --- | --- | --- |
| An aggregation of 60 keys doubled all its arrays in one batch, and was reserved afterwards | 103 MiB | One table gets a sixth of its query's memory |
| 2,048 groups of about 1,000 aggregates, as tables and as output batches | 146 MiB | Wide batches have at most 131,072 values |
| Constants in the keys of the aggregate cache, which counted 1,024 queries | 27 MiB | Bounded by bytes |
| Decoding arrays of 35 threads, most of which validate large batches | 16 MiB | Released after each batch |
| Decoded fragment headers | 7 MiB | Bounded by bytes |

About 120 further statements, run one at a time with the same build, found single ones that stopped a node or took over
300 MiB: `jsonb_pretty`, JSON paths with `**`, `regexp_match` with 90 groups, calls with 30,000 arguments, and a cached
`max` of long values. An `OutOfMemoryError` on a session's thread reached the handler that stops the node. The generator now has most of these kinds.

With the changes, seed 1 passed 30 minutes on 4 shared cores, in one run: 3,958 statements answered, 4,430 refused with `53200`,
1,848 at their timeout of 5 s, and a peak of 874 MiB. The collector still stalled allocations, the log thread's too, hundreds of times.
For two minutes a node logged that a `.deletions` object was missing, which is not explained. A run of the debugging build failed because one source fell 57 s behind.

## Overload on a small disk

`bench --scenario soak --rate 900000 --rows 3000000 --sources 12 --memory 2g --warm-up 10s --duration 140s`, with three nodes
on 3 shared cores, and with their disks and the object store on one tmpfs of 3 GiB. One run each:

| Senders wait below | Result |
| --- | --- |
| 3 units, or 96 MiB (at 1 M changes/s) | The disk was full 2 s after they stopped, and a node stopped on its log write. |
| 3 units plus three times the live log | The nodes took 341,000 changes/s and kept running. They caught up about 250 s after the load's scheduled end, with no wrong answer in 5,208. |

That rule was wrong for S3, whose cache fills the disk by design, and applies only to a directory store.

## Not solved

- The leases of a gateway that has lost power stay until it is drained or the disk is short. An expiry would let a timer decide which data survives.

At d972f6f3, on a third machine. Its first three runs fell in a slower period, in which the generator needed 3.0 to 3.2 cores instead of 2.7.

| Scenario | Lag p50 / p99 (ms) | Dashboard p99 (ms) | Added scans per second | Node cores | Longest safepoint (ms) |
| --- | --- | --- | --- | --- | --- |
| 600 cursors | 11.8 / 155 | 87 refusals | | 17.7 | 309 |
| `dashboard-overload` | 13.6 / 71; probes answered in 22 | 29 refusals, no error | 50.6 | 21.0 | 21 |
| 600 scans | 12.0 / 83 | 58 refusals | 16.8 | 19.6 | 26 |
| 60 scans | 10.0 / 24 | 33 | 18.6 | 18.8 | 13 |
| `default` | 9.7 / 23 | 23 | | 13.3 | 12 |

**Only 60 scans meet the lag limit**, although throughput no longer collapses with 600. Log stalls were at most 1%, so they no longer explain
the misses. With the cursors, safepoints took 1.2 s in all, against 0.08 s without. On a saturated node nearly all of a long one was the
wait for a thread to reach it, so threads at nice 10 are the suspect. Probes also took 270 and 510 ms at p99 in the last 10 s of two
cursor runs, which is not explained.

## Repeated truncations

Each truncation ended a write buffer of 7 KB and copied the list of epochs, so a transaction with 300,000 did not finish in two minutes.
Dropping those buffers lost rows in the model test. A truncation now deletes the rows that its own timestamp inserted, and raises the
floor only once per 256 row ids. That depends on the log alone, so replicas keep equal floors. The test has 5,000 truncations.

## Garbage that looked live

With 600 endless queries on a `1g` node, some failed at 328 of 384 MiB, which is just above the level at which statements wait. The likely cause is
that other statements refilled the heap before the collecting thread ran again. `HeapGuard` now takes the lowest use that any thread saw meanwhile.
