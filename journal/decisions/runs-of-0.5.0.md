# Full-size runs during the work on 0.5.0

Each comparison alternated two commits on a fresh 32-core AMD EPYC virtual machine with one disk. No run had a wrong answer. *Wait* is the time for
which its cores waited for the host's.

## The shared memory budget and bit packing

`bench --rate 1800000 --duration 2m --memory 16g`. 36dd1523 also has the fixes of group J.

| Commit | Passed | Lag p99 (ms) | Analyst p50; p99 (s) | CPU s per million | Disk bytes per change | Wait (s) |
| --- | --- | --- | --- | --- | --- | --- |
| 137332f8 | No | 321 | 24.7; timeout | 10.77 | 180 | 22 |
| 36dd1523 | Yes | 25 | 0.09; 0.46 | 7.66 | 125 | 3 |
| 137332f8 | No | 542 | 9.2; timeout | 10.31 | 164 | 30 |
| 36dd1523 | Yes | 24 | 0.09; 0.41 | 7.53 | 124 | 4 |
| 137332f8 | Yes | 26 | 0.58; 24.9 | 9.53 | 142 | 7 |
| 36dd1523 | Yes | 31 | 0.10; 0.65 | 8.12 | 123 | 10 |

## With typed batches, later flushes, pacing and the write budget

`bench --rate 3500000 --duration 2m --memory 16g`. Each change's own gain is in its entry, from smaller runs.

| Commit | Passed | Lag p99 (ms) | Analyst p50; p99 (s) | CPU s per million | Disk bytes per change | Wait (s) |
| --- | --- | --- | --- | --- | --- | --- |
| 137332f8 | No | 9,657 | 11.2; timeout | 6.02 | 159 | 279 |
| 74b87d33 | Yes | 40 | 0.11; 0.64 | 4.79 | 72 | 17 |
| 137332f8 | No | 6,591 | 9.7; 28.7 | 5.96 | 159 | 1 |
| 74b87d33 | Yes | 40 | 0.12; 0.90 | 4.74 | 71 | 2 |
| 137332f8 | No | 6,057 | 8.8; 24.8 | 6.00 | 159 | 1 |
| 74b87d33 | No | 119 | 3.2; timeout | 5.70 | 85 | 131 |

- In the passing runs, the log wrote 48.6 bytes per change, flushes 11.2, rewrites 6.2, index runs 2.8 to 4.1 and deletions 1.2. Log stalls fell from
  over 20% of the time to under 0.2%, so the disk no longer limits this rate.
- Their mean lag had 6.7 ms of replay, 6.6 of sync, 4.4 of the sender, and about 1.5 each of the network, admission and reports. The median is 21 ms,
  so little slack is left.
- The failed run shows what slower cores do: scans took seconds, and 10.8 bytes per change were spilled, probably for their pins. CPU time is the next bottleneck.

## Scenarios with an event

`bench --rate 1800000 --memory 16g --scenario NAME`, once for each commit, with durations of 130, 160 and 120 s. The last two columns are b938559b's.

| Scenario | bd925029, before the speed work | b938559b | Changes/s while behind | Disk bytes per change, behind; steady |
| --- | --- | --- | --- | --- |
| `overload` | Did not recover | Passed; recovered in 15.5 s | 5.4 M | 116; 94 |
| `catch-up` | Did not recover | **Failed:** recovered in 35 s, but one minute's p99 lag was 51.6 ms | 4.9 M | 96; 87 |
| `source-down` | Failed | **Failed:** recovered in 2.5 s, but the dashboards that exclude the source had an infinite p99 | 1.8 M | 98; 80 |

While behind, bd925029 saved 3.0, 3.1 and 1.8 million changes a second, at 233, 201 and 187 bytes each. Its `overload` run waited 302 s for the host.
The excluding dashboards fail on both commits, for an unknown reason.

## The published figures of 0.3.0

```sh
bin/livemirror bench --rate 3500000 --rows 50000000 --warm-up 25s --duration 20s --json
```

**All three runs passed at 3.5 million changes per second.** They alternated with runs of the previous release. They are
short, with a quarter of the default rows, so they do not show that the rate holds for 10 minutes.

| Figure | 0.3.0 | 0.2.0 |
| --- | --- | --- |
| Runs that passed | 3 of 3 | 3 of 3 |
| Lag p50 (ms) | 9.7 (9.6 to 9.7) | 9.6 (9.3 to 9.6) |
| Lag p99 (ms) | 18.9 (18.5 to 18.9) | 22.8 (18.3 to 26.0) |
| Lag p99.9 (ms) | 25 (25 to 32) | 50 (31 to 61) |
| Dashboard latency p50 (ms) | 9.2 (9.0 to 9.2) | 8.0 (7.5 to 8.5) |
| Dashboard latency p99 (ms) | 20.0 (19.0 to 20.2) | 15.5 (15.2 to 17.8) |
| Refused dashboard queries, of 800 | 0 | 1 (0 to 2) |
| Analyst latency p50 (ms) | 48 (47 to 50) | 40 (38 to 45) |
| Analyst latency p99 (ms) | 115 (112 to 130) | 89 (75 to 142) |
| CPU seconds per million changes, all nodes, with queries | 3.76 (3.71 to 3.78) | 3.38 (3.22 to 3.66) |
| Log bytes per change, all nodes | 82 | 82 |
| Disk bytes written per change, all nodes | 127 (125 to 129) | 125 (125 to 127) |
| Data file bytes per row | 49 | 49 |
| Peak memory of a node (GiB) | 9.6 (9.4 to 9.6) | 9.9 (9.9 to 10.0) |

On this workload 0.3.0 uses 11% more CPU time than 0.2.0, and its median queries take 15 to 20% longer. Its p99 lag misses the
goal of 15 ms. With `--sources 200`, a single run failed with a p99 lag of 106 ms, while the nodes used 20 of their 24 cores.
