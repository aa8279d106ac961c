# The cost of replay

## Problem

Replay took 0.9 µs per change and replica, against 0.27 to 0.43 in the prototypes, and was the largest user of CPU. Its
profile was flat. On this virtual machine a cache miss costs 180 to 320 ns if the next load depends on it, and 9 to 12 ns
in a short loop of independent loads. The loops that were meant to overlap misses followed three references each, or
branched on an array length that was itself a miss, so only a few were in flight at once.

## Method

The machine had a load average of 50 to 200, and one build varied from 440 to 720 ns. Two runs at the same time on one
core did not help, because the faster one got ahead into another phase. Each pair below therefore ran in lock step on one
core, passing a token through a FIFO every 40 simulated ms: `ReplayBenchmark 3 ROWS 30` or `40`, with 6 to 12 M rows. Ratios
then repeated within 3%. Figures are nanoseconds of CPU per change and replica.

| Change | Replay before | After | Other effect |
| --- | --- | --- | --- |
| The first four changes below, together | 611 to 751 | 487 to 576 | Decoding 93 to 78; maintenance 72 to 50 |
| Heap in huge pages | 509 to 591 | 466 to 540 | 9% in each of six intervals, within 3 points |
| Array lengths loaded in a loop of their own | 451 to 481 | 437 to 471 | |
| Row groups of all tables of a batch loaded together | 432 to 534 | 426 to 528 | |
| **11f4286 against d7e5880**, three pairs | **630 to 895** | **436 to 601** | **31 to 36% less in all 12 intervals**; decoding 19% less; maintenance 32% less; background equal |

The first four were measured apart only before the lock step existed, so their shares are rough:

1. **Hash buckets with tag bytes, and one reference per loop** when locating rows: 0 to 25%, the more the more runs a table has.
2. **Strings appended in one copy, blocks packed a word at a time, a cache for short strings**: a preload fell from 332 to
   245 ns. Under the change load the gain was within noise, because the time moved to the loads of the columns' tails.
3. **Followers decode into reused arrays**: 194 to 60 bytes allocated per change.
4. **Maintenance every 200 ms instead of 80**, which is the maintenance figure above.

On nodes at 5 M/s with 100 M rows, one node's replay threads had 14,079 samples in 12 s at 11f4286 and 11,081 at 69bff42,
which is 0.70 and 0.55 µs with decoding and wake-ups. On a separate machine the replay threads of all nodes took 6.56 and
5.81 cores, one run each; the second had more steal, and more and smaller batches because it lagged less. The host withheld
4 to 10 cores from the next four runs there, so huge pages have no figure of their own on real nodes.

## What is left

The goal of 0.4 µs was missed. A change still takes about 12 misses: two in the hash table, two for the row id map and the
bitmap, two to three for the columns' tails, and the rest in runs and in the objects of row groups. They cost 16 to 27 ns
each here, not 10. At 1 M/s a batch of 80 changes took about 115 µs, so some 85 µs of a batch do not depend on its size.

Of the steps at 5 M/s, 97% took under 1 ms. Steps over 4 ms were 0.3 to 0.9% of those that apply changes and 0.02% of
the others. On one core the longest regular step is a transaction of 5,000 changes, 2 to 3 ms, and the top of a wall-clock
profile had no lock or page fault, so the rest is taken to be time without a core ([lag-tail.md](lag-tail.md)). One long step was found by
reading: a checkpoint installed its first file with all the deletions that had arrived during its other uploads. They are
now copied in the background. That gain was not measured.

Flush and rewrite take 0.2 to 0.3 µs per change, of which the kernel's writes and syncs are 20 to 30%. They were not changed.

## Huge pages

ZGC's heap is shared memory, for which Linux by default ignores `-XX:+UseTransparentHugePages`. `MADV_COLLAPSE` ignores
that default. The first comparison, without the lock step, showed no gain, and the idea was nearly dropped. One call per
huge page took 27 to 31 s for 4 GiB on the busy machine, since each call waits for all processors. Calls of 32 MiB took
0.75 s of CPU per GiB. With calls of 64 MiB, three nodes that started together while the host withheld 3.5 cores were still
copying their 5.6 GiB during the warm-up, with 0.6 cores each. What that adds to a rejoin was not measured. Touching a scratch page first, so that the host's page faults happen outside the collapse, halved
the median call and left its tail as it was, and was not kept.

## Partial updates

An update of 1 of 201 columns opened a block and waited for a miss for each omitted value: 111 to 130 µs in
`PartialUpdateBenchmark 300000`. Ordering a slice's rows once and reading each column in stages gave 49 µs, and loading
from computed addresses instead of through `MemorySegment` gave 44. The rest is one miss and one opened block per value,
and only storing such an update as a difference would remove it.

One value above 8 KiB in a row group made replay read the length of every omitted string, to bound a slice's memory. It now reads only
those of the columns with a long value. `PartialUpdateBenchmark 60000` with `-DlongValueBytes=10000` took 56 to 65 µs before and 22 to 23
after, against 22 to 25 without long values: single runs on 4 busy cores. A higher threshold was not built, because it only moves the cliff.

## One large source

One thread per source limited a source to 1.1 M changes/s. Tables share only the published version and two lists, so idle replay threads now take
whole tables of a large batch, and all end within the step. The step never waits for a task that has not started, so it cannot deadlock.
The gain is **not measured**: 4 cores cannot hold three nodes at that rate. `parcel` has at least 40% of the default workload's changes, which bounds it at 2.5 times, and
a source with one busy table gains nothing. That would need the appends pipelined behind the lookups, which is not built.

## Idle tables

Maintenance looked at each table of each source every 80 ms, and the load report computed all their statistics. Changed
tables now queue themselves, and a source keeps the size of its files as a counter. With 200 sources and 207 tables,
maintenance fell from 22% of an idle node's profile to under 5%, and the load report left it. The node as a whole gained
less than expected: from 40 s after the sources were created, it took 15 to 21% of a core before and 11 to 17% after, on 4
shared cores. The published 86 to 95% was measured 10 s after their creation. At about 20 s, two runs of 11f4286 gave 69 and
17%, and one after the change 13%. The largest remaining part is the log's heartbeats.

## Large transactions

`bench --scenario large-transaction --rate 1000000 --rows 50000000` delayed visibility by 989 ms at 5257e13 and by 781 ms at
f6a180f, one transaction each, on the busy machine. In the second, replay began after 434 ms, which the generator, the
network and the log took, and lasted 336 ms. Nothing was built for this case; a leader's cheaper validation, the changes
above and other work on the client and the log fell between those commits and the earlier 1.6 to 2.0 s.

## File size

`bench --scenario soak --rows 40000000 --rate 4000000 --warm-up 40s --duration 22s --no-queries` deleted about four times as many
rows as it held. It ended with 0.40 dead rows per live row, write buffers included, no rewrite backlog, and 48.8 bytes of files per live
row, against 33.5 after a preload. The planner was not changed. While a cluster lags by seconds, the horizon does too, and
rows that died after it stay: one such run had 1.08 dead rows per live row.
