# The main job with three billion rows, after 0.6.0

[Release 0.6.0](../full-size-0.6.0.md) missed every limit of latency on 24 machines. One machine cannot answer these questions, because it has no CPU steal of single nodes, no 3 ms round trip and no cost per packet:

1. Do pulled stripes and the new scheduler bring the analysts' median from 3 s to under 0.5 s, with the slow machines kept?
2. Without timers, and with direct reports, is the median lag at most 18 ms, and what do the additional packets cost?

**Both answers are no. These builds are worse than 0.6.0 at this size, because the nodes' cores are saturated and not idle.**

## Runs

Each is one run with `--scenario uncached-scan`, which adds the dispatcher's query every 5 s. All but the first shared their machines. Runs 2 to 5 were ended early, so they have
only figures per 10 s, and unchecked answers. No run is valid as a test of lag: in runs 1 and 6 a generator fell behind under backpressure, and the others did not report their delay.

| Run | Build | Lag p50; p99, ms | Dashboards | Analysts | Notes |
| --- | --- | --- | --- | --- | --- |
| 1 | 00900c73: no timers, direct reports, pulled stripes | 45 to 69; 100 to 540, in the last 100 s | Median 0.1 s | 233 answered, at 6 to 16 s | The preload ended two minutes late. 8,000 packets a second took 1.0 core of each node. 0 of 70,351 answers were wrong. |
| 2 | ef743797: also admission, records and aggregated reports | 33 to 47; 81 to 198, in the last 30 s | Never converged | Almost all timed out | Four sources stalled for 70 s. 17,000 disk reads a second on each node. |
| 3 | 0.6.0 | 34 to 39; 69 to 81, in the last 50 s | Converged after 100 s, to 0.07 to 0.1 s | Most timed out | The control. It is far worse than [its earlier run](../full-size-0.6.0.md). |
| 4 | Pooled row copies again; pulled stripes, extra slots and the lower weight of cache builds switched off | 26 to 33; 64 to 90, in the last 80 s | Never converged | Almost all timed out | Dashboards queued for 6 to 8 of their 10 s. |
| 5 | bd984170: dashboards admitted by their gateways | 33 to 45; 67 to 354, in the last 40 s | Not converged 80 s after the stall | Almost all timed out | The preload ended late, and five sources stalled for up to two minutes. One member's log had 2.8 of its 3 GB afterwards. |
| 6 | 75ae00b0 | 1,275; 5,077 | 11,724 of 12,000 refused | 60 of 600 answered | 15.7 CPU µs per change. The probe's median was 25 ms. 0 of 75,436 answers were wrong. |

The uncached dispatcher's query timed out in most tries of runs 1 and 6. After run 1, a like query took 52 to 166 ms on the idle cluster.

## Where the time goes in run 6

These are medians of 740 samples in three minutes. The limits are those of 0.6.0's table: a 4 ms tick, three hops of 1.3 ms, and 0.9 ms of work.

| A source's age at the end of | Limit, ms | Half | 90% | Last | Tail | Cores per node |
| --- | --- | --- | --- | --- | --- | --- |
| Sending | 4.0 | 7.8 | 11.3 | 23.6 | 12 | |
| The network | 5.3 | 9.6 | 14.3 | 46.2 | 32 | Tunnels and kernel workers 0.74 |
| Admission | 5.5 | 10.1 | 15.2 | 53.0 | 38 | 0.11 |
| The sync | 7.0 | 11.9 | 21.0 | 69.3 | 48 | 0.20 |
| Replay | 7.5 | 12.9 | 23.9 | 993 | 969 | 0.34, and 0.15 for files |
| The report | 8.8 | 19.0 | 29.5 | 993 | 964 | |

The median node computed on 3.19 of 4 cores, lost 0.07 to steal, read 42 MB/s and sent 3,800 packets a second. Queries, with the threads that ended, took 1.0 core.
**The last source was the one with four times the rate, in 94% of the samples.** On the two nodes with the longest waits, its leader and the next, replay ran on 0.5 to 0.7 cores, and on average two of its threads waited for a core.

## What stands in the way

1. **Replay has no reserved core.** Queries keep at least 2 foreground and 1.5 background cores of 4, and the hot source's nodes do not shed them.
2. **Cached dashboards feed back.** In run 2, 60% of the queries' CPU time read deleted rows for caches that were behind. Row copies wrote 73 bytes per change in run 6.
   By reading only: `PinnedHistory.requestRecords` now probes and fills `RecordCache` before the pooled page, a pooled record is found by a copy and a linear search, and `CostAdmission.tryRestart` restarts dashboards sooner than 0.6.0 did.
3. **The oldest query first collapses under timeouts.** Scans queued for 18 to 26 of their 30 s in run 4, and then used CPU time until they were cancelled.
4. **Stalled sources** in runs 2, 4 and 5 have no proven cause. A full log behind slow checkpoints is likely. In run 5, one `IndexRunTask` also failed on a deleted run.
5. The probe took 25 ms, as before.

Wrong guesses: that the kernel left cores idle beside low-priority threads (the nodes were busy), and that pulled stripes caused the regression (run 4 had none).

## On one machine

`bench --rate 3500000 --duration 2m --memory 16g`, alternating on 32 idle cores, is in [the manual](../../docs/benchmarks.md#default-workload). Builds with only the log's changes had
3.7 to 4.1 CPU seconds per million and a p99 lag of 16 to 20 ms, but with 50 million rows and for 30 s. Which later change, or whether the size, adds the rest is not known.
In the slow samples, the sender had 14 to 15 ms and the sync 10 to 19. The common period of 8 ms is a suspect, and has no measurement of its own.

Single runs of 4639f76a for steering, with 50 million rows, 30 to 90 s and 1.8 million changes a second unless stated. No answer was wrong in the first four.

| Scenario | Result |
| --- | --- |
| `slow-node`, at 1 million | Passes: the analysts' p99 was 100 ms, and 105 ms without it. |
| `analyst-mix`, 600 clients | Fails: a throughput ratio of 0.96, but short queries took 14.8 s at p99. The subclasses of cost came later. |
| `join-dashboards` | Fails: 136 ms at p50 and 10.8 s at p99, on 20.7 cores. |
| `tenant-queries` | Fails: 4,714 a second at a median of 435 ms, on 21.8 cores. Ordinary dashboards starved. |
| `large`, 100 million rows and `1g` | Fails: 30,000 to 48,000 changes a second. It was ended after 60 s, unchecked, and precedes the fixes of reserved pages. |
