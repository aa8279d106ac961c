# The log thread's cycle, padding and preallocation

## Problem

The log thread took 15% of the nodes' CPU time in release 0.4.0, and the padding of frames to 4 KiB took 3.5 bytes per change. Its profile is flat: a quarter is in the kernel, mostly
for wake-ups, and no Java method has 2%. The cost is per batch and per cycle.

All figures are from three nodes and a generator on 4 cores of a busy machine. A temporary patch switched the variants every 4 s within one run.

## The cycle

`generate --workload diverse --sources 14 --rate 30000`; medians of four phases each, summed over the nodes. Lag is that of the slowest source in `system.sources`.

| Shortest cycle | Log threads, cores | Replay, cores | Log writes a second | Median lag |
| --- | --- | --- | --- | --- |
| 0.5 ms, as before | 0.88 | 0.59 | 1,700 | 10.6 ms |
| 1 ms | 0.76 | 0.58 | 1,630 | 10.9 ms |
| 2 ms | 0.63 | 0.56 | 1,210 | 14.0 ms |
| 0.5 to 2 ms, by the busy time | 0.65 | 0.57 | 1,170 | 14.2 ms |

A change waits for about five cycles, so 2 ms spends 7% of the lag limit. The cycle now grows with the busy time, but only to 1 ms, and an idle node still answers
in cycles of 0.5 ms. `MAX_PERIOD_FACTOR = 4` in `EventLoop` gives the last row. A busy node pads at most 1,000 frames a second, which by arithmetic is 1.8 bytes per change at
3.5 million a second. The gain at that rate was not measured.

## What did not help

| Attempt | Result |
| --- | --- |
| Skipping a replica's listener after a sync or a notice that commits nothing, which is up to two of its five runs per batch | 1% of the log thread's time, within the noise. The guess was 10%. |
| `fallocate` for a new segment | A synchronous write of 64 KiB took 0.35 ms at the median and 2.2 ms at p99, against 0.42 and 1.9 ms when appended. |
| Filling a new segment with zeros | 0.21 and 1.6 ms. That is what a reused segment already gets. Filling would double the log's bytes exactly while it grows, in an overload. |

The last two were measured by a script, on ext4 without a journal. A journal makes appends dearer, so measure again there.
