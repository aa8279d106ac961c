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

## Other rates, and the runs after the spill, index and aggregate changes

`bench` at full size on an otherwise idle 32-core virtual machine. *Wait* is how long its cores waited for the host's, in seconds. No answer was wrong.

| Commit | Options | Seconds | Wait | Passed | Lag p50, p99 (ms) | CPU s per million | Disk bytes (log, objects, spills) | Note |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 2aae84b7 | diverse, 1.8 M, 32g | 120 | 3,243 | No | 40,400, infinite | 14.4 | 335 (144, 127, 43) | 1.08 M achieved |
| d69fc9d6 | 5 M | 120 | 1,459 | No | 51,400, infinite | 4.69 | 122 (44, 37, 41) | 3.98 M achieved |
| 2aae84b7 | 3.5 M, 200 sources | 120 | 596 | No | 11,100, infinite | 5.99 | 127 (50, 45, 32) | |
| d69fc9d6 | 2 M, 1 source | 120 | 50 | No | 109, 3,860 | 4.92 | 93 (48, 31, 8) | Replay stage 74 ms |
| 2aae84b7 | 1.8 M, 4g | 120 | 233 | No | 27,100, infinite | 14.2 | 143 (47, 38, 57) | 1.46 M achieved; the pool loads 2,780 bytes per change |
| d69fc9d6 | 3.5 M, hot-rows | 120 | 382 | No | 38, 332 | 5.22 | 81 (56, 20, 5) | |
| acb754f8 | 3.5 M | 60 | 200 | No | 25, 123 | 5.48 | 74 (49, 23, 2) | Queries use 7.1 cores, replay 4.9 |
| a12fd227 | 3.5 M, `--tick 8ms` | 60 | 50 | No | 47, 938 | 6.10 | 89 (48, 26, 14) | An experiment |
| acb754f8 | diverse, 1.2 M, 32g | 60 | 7 | No | 27, 224 | 15.3 | 270 (148, 116, 0) | The log stalls from about 300 MB/s |
| a12fd227 | The same, `--tick 8ms` | 60 | 6 | No | 24, 80 | 13.1 | 292 (146, 126, 0) | An experiment |
| acb754f8 | 1.8 M, 8g | 120 | 4 | Yes | 19, 35 | 7.96 | 75 (51, 22, 0) | Analysts' median 100 ms |
| a12fd227 | 1.8 M, large-transaction | 120 | 1 | Yes | 17, 29 | 6.58 | 73 (52, 19, 0) | |
| ac943f67 | 1.8 M, source-down | 120 | 143 | Yes | | | | Recovery in 2.5 s. No change was aimed at the earlier failure, whose cause is unknown. |
| 8faa46c6 | large | 60 | 8 | | | | | Stopped after 880 s without a report |
| dbf66e17 | large, the load's first 150 s | | 0 | | | | | 417,000 to 495,000 rows a second, up to 39% of the rows |
| ad9978f3 | 3.5 M | 60 | 41 | Yes | 20, 40 | 4.33 | 70 (49, 21, 0) | Queries use 4.6 cores, replay 4.6 |
| e868292f | diverse, 1.2 M, 32g | 60 | 3 | No | 21, 823 | 13.6 | 253 (140, 111, 0) | |
| ad9978f3 | 1.8 M, 4g | 60 | 3 | No | 44, infinite | 12.4 | 94 (51, 34, 8) | Keeps up. The pool loads 2,190 bytes per change, and the collector uses 5 cores. |
| aa7c548f | 3.5 M | 120 | 6, 10, 1 | Yes, 3 times | p99 33, 40, 37 | 4.11, 4.33, 4.00 | 71 (49, 21, 0) | Cores: replay 4.7, queries 4.1, ingest 1.1, log 1.1, storage 0.8 |
| 137332f8 | The same, alternating | 120 | 61, 4, 2 | No, 3 times | p99 199, 148, 149 | 6.38, 6.40, 6.45 | 183, 188, 187 | |
| cc375522 | 3.5 M | 300 | 33, 3, 3 | Yes, 3 times | p99 41.8, 40.5, 42.7 | 4.71, 4.46, 4.45 | 74 | Analysts' p99 603, 475 and 555 ms; 44, 52 and 59 refusals |

`livemirror lookups` on e868292f, once, with a wait of 122 s:

| Read | Per second | p99 (ms) | PostgreSQL, per second |
| --- | --- | --- | --- |
| primary_key | 18,290 | 2.4 | 65,341 |
| unique_text | 18,275 | 2.2 | 66,730 |
| unique_uuid | 18,311 | 2.2 | 68,531 |
| parcel_events | 19,689 | 1.9 | 80,701 |
| customer_parcels | 17,988 | 2.2 | 74,638 |
| customer_events | 8,896 | 4.0 | 48,014 |
| newest_events | 15,211 | 2.7 | 81,074 |
| newest_joined | 7,484 | 4.9 | 51,112 |
| time_range | 17,999 | 2.1 | 60,085 |

## With fair shares, scan workers and planned restarts

Each row is one run of `bench` with `16g`, unless it names another size. No answer was wrong.

| Commit | Options | Seconds | Wait | Passed | Lag p50, p99 (ms) | CPU s per million | Note |
| --- | --- | --- | --- | --- | --- | --- | --- |
| ff641541 | 3.5 M | 60 | 25 | Yes | 20, 36 | 3.97 | An experiment without the refresh of standby caches |
| a8b630bf | 3.5 M, `--no-queries` | 60 | 1 | Yes | 19, 26 | 2.33 | Cores: replay 4.2, ingest 1.0, log 0.9, storage 0.7, probes 0.6 |
| 37024d19 | 3.5 M, hot-rows | 60 | 1 | Yes | 19, 34 | 3.91 | |
| 00a5c735 | 5 M | 60 | 2 | No | 27, 67 | 3.78 | Keeps up. The sync stage takes 13.5 ms. |
| 37024d19 | 3.5 M, 200 sources | 60 | 10 | No | 82, 295 | 6.29 | 3,022 rewrites a minute |
| a8b630bf | The same, with aligned ticks | 60 | 18 | No | 73, 243 | 6.28 | The nodes' 24 cores are nearly all busy. |
| 00a5c735 | 3.5 M, concurrent-scans | 60 | 129 | No | 29, 87 | 5.88 | Some scans took over 30 s. |
| 48db16c8 | The same, with fair shares | 60 | 121 | No | 26, 56 | 5.84 | Every scan completed; p99 22 s |
| 37024d19 | 3.5 M, concurrent-scans, 600 clients | 60 | 6 | No | 24, 74 | 6.15 | The median scan took 40 s. |
| 00a5c735 | 3.5 M, open-cursors | 60 | 7 | No | 28, 208 | 5.66 | Rewrites stop, and their backlog grows. |
| 48db16c8 | The same | 60 | 17 | No | 36, 194 | 5.83 | It also spills 28 bytes per change. |
| 48db16c8 | 1.8 M, 4g | 60 | 20 | No | 44, infinite | 12.3 | The pool loads 676 bytes per change, 40 are spilled, and the collector uses 4.6 cores. |
| 48db16c8 | 1.8 M, scan-scaling, 4 workers, 12g | 150 | 9 | No | 23, 92 | 8.41 | 13.7 scans/s, against 4.58 on one worker. A worker's core does 0.73 of a replica's work. |
| 48db16c8 | 73,000, scan-scaling, 1 source, 100 M rows, 12g | 60 | 1 | Yes | 7, 12 | | Stripes give 0.93 times the speed, on replicas that share their cores. |
| a8b630bf | 1.8 M, workspace | 60 | 69 | No | 22, 45 | 11.5 | Subscribers' p99 is 376 ms. `CREATE TABLE AS` takes 63 s for 103 M rows. |
| 5026793d | The same | 60 | 2 | No | 20, 36 | 11.4 | Subscribers' p99 is 199 ms. It takes 22 to 24 s for 107 M rows. |
| 5026793d | 1.8 M, rolling-restart, 4 nodes | 360 | 17 | No | p99 by minute: 70, 57, 49, 28, 27, 27 | | See below. |
| 5026793d | 3.5 M, kill-all | 100 | 43 | No | | | SQL answers after 27 s. The lag was still 19 s at the end. |

| p99 lag (ms) in the rolling restart | Node 1 | Node 2 | Node 3 | Node 4 |
| --- | --- | --- | --- | --- |
| `prepare-restart`, 9 to 13 s | 231 | 63 | 41 | 37 |
| Stop | 29 | 24 | 24 | 29 |
| Start, 22 to 25 s | 44 | 65 | 51 | 56 |

The preparation improves with each node, which suggests that its code is not yet compiled on the first. Of 14,400 dashboards, 122 were unanswered.

On a8b630bf, for one minute each, four PostgreSQL shards at 73,000 changes a second each passed, with a p99 lag of 40 ms and 8.8 CPU seconds per million. Four MySQL
servers on 22 cores committed only 129,588 changes a second in all; p99 lag was 16 ms, at 19.0 CPU seconds per million. `\copy` loaded 1.4 GB in 3.4 to 4.2 s, against
PostgreSQL's 24 to 26 s, and 144 KB in 26 to 49 ms, against 16 to 18. `CREATE TABLE AS` wrote 100 million rows in 11.4 s, or 60.7 s from a join, before rows were fingerprinted by column.

## The release's comparison

`bench --rate 3500000 --duration 2m --memory 16g`, in this order. No answer was wrong. The host was overloaded during the first five runs. The diverse workload was not compared.

| Commit | Wait (s) | Passed | Changes/s | Lag p50, p99 (ms) | Refusals | CPU s per million | Disk bytes per change |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 80c4e892 | 2707 | No | 2.97 M | 32000, infinite | 4800 | 5.92 | 89.4 |
| 137332f8 | 2156 | No | 1.50 M | 68800, infinite | 4800 | 10.5 | 324 |
| b9bbbb9e | 1498 | No | 2.01 M | 73500, infinite | 4800 | 7.45 | 255 |
| 80c4e892 | 1332 | No | 3.50 M | 78.1, 252 | 4405 | 5.14 | 71.6 |
| 137332f8 | 1035 | No | 1.59 M | 69200, infinite | 4800 | 9.39 | 317 |
| b9bbbb9e | 3.2 | No | 3.49 M | 22.8, 1810 | 1419 | 4.95 | 127 |
| 80c4e892 | 1.9 | Yes | 3.50 M | 20.8, 39.0 | 12 | 4.08 | 71.3 |
| 137332f8 | 2.9 | No | 2.22 M | 41800, 92700 | 4800 | 5.83 | 277 |
| b9bbbb9e | 17.6 | No | 3.49 M | 34.1, 1320 | 2021 | 4.94 | 127 |

These scenarios ran once each on the release's code, for 2 minutes. No answer was wrong.

| Scenario | Changes/s | Wait (s) | Passed | Lag p99 by minute (ms) | Note |
| --- | --- | --- | --- | --- | --- |
| `hot-rows` | 3.5 M | 81 | No | 60, 37 | 80 refusals |
| `long-scan` | 3 M | 1 | Yes | 30, 31 | The scan retained 2.6 GiB. |
| `rewrite-race`, 20 M rows | 3.5 M | 2 | Yes | 33, 25 | 4,730 rewrites a minute |
