# What the fixes of 0.4.0 cost

Each comparison alternates 0.3.0 (a6ec76e2) and the fixed code on an otherwise idle 32-core AMD EPYC virtual machine, three runs each. The
fixes were measured together, not one by one. No run had a wrong answer.

## Default workload, at 6a2a8cdd

`bin/livemirror bench --rate 3500000 --rows 50000000 --warm-up 25s --duration 20s`. All six runs passed.

| Figure | 0.3.0 | Fixed |
| --- | --- | --- |
| Lag p99 (ms) | 19.4, 19.1, 19.8 | 18.1, 18.4, 19.6 |
| Dashboard p99 (ms) | 20.1, 19.9, 20.2 | 17.0, 18.0, 19.0 |
| Analyst p50 (ms) | 49.5, 47.0, 48.0 | 47.7, 46.5, 45.6 |
| CPU seconds per million changes | 3.82, 3.59, 3.63 | 3.64, 3.70, 3.59 |

## Default workload, at 44b7699a

The same command, on another virtual machine. **All six runs failed the lag limit**, those of 0.3.0 too. The cause was not found, so these runs
compare only CPU time and median lag.

| Figure | 0.3.0 | Fixed |
| --- | --- | --- |
| Lag p50 (ms) | 9.9, 11.9, 13.4 | 11.1, 11.8, 13.1 |
| Lag p99 (ms) | 416, 173, 226 | 274, 148, 70 |
| Refused dashboard queries | 116, 113, 161 | 110, 76, 51 |
| CPU seconds per million changes | 3.65, 3.81, 3.58 | 3.53, 3.52, 3.47 |

## Four PostgreSQL shards, at 068bd521

`WAL_DIRECTORY=/dev/shm SHARD_CPUS=0-19 NODE_CPUS=20-31 distribution/benchmarks/mirror-local-shards 4 --rows 200000 --warm-up 20s --duration 25s`.
The first run of 0.3.0 failed the lag limit; the other five passed.

| Figure | 0.3.0 | Fixed |
| --- | --- | --- |
| Lag p50 (ms) | 16.7, 18.0, 19.5 | 21.2, 20.7, 21.0 |
| Lag p99 (ms) | 142.5, 38.0, 39.7 | 41.4, 40.8, 39.8 |
| CPU seconds per million changes, as the benchmark reports them | 10.36, 10.24, 10.14 | 11.17, 10.20, 10.97 |
| CPU seconds of the whole machine, with the servers | 890, 806, 791 | 855, 843, 832 |

The added lag fits the catalog checksum before each heartbeat, which was not measured alone.

## Default workload, at be014017

The first command again. It adds the comparison of the members' copies (A19), the ingest checksums, and compact rows of wide tables. All six runs passed.

| Figure | 0.3.0 | Fixed |
| --- | --- | --- |
| Lag p50 (ms) | 10.9, 9.5, 9.5 | 9.8, 9.8, 10.1 |
| Lag p99 (ms) | 29.6, 28.9, 18.6 | 26.6, 19.0, 22.2 |
| CPU seconds per million changes | 4.15, 3.84, 3.53 | 3.89, 3.68, 4.11 |

## Default workload, at 70b88850

The first command again. All six runs passed.

| Figure | 0.3.0 | Fixed |
| --- | --- | --- |
| Lag p50 (ms) | 10.0, 9.7, 9.8 | 9.6, 10.0, 9.7 |
| Lag p99 (ms) | 25.3, 18.1, 19.8 | 19.3, 19.3, 18.4 |
| CPU seconds per million changes | 4.16, 3.75, 3.78 | 3.73, 3.81, 3.61 |

## Default workload, at f4e24eed

The first command again. It adds each batch's reservation of memory (E9). One run of each commit failed the lag limit, with log writes stalled for 29% and 22% of its time.

| Figure | 0.3.0 | Fixed |
| --- | --- | --- |
| Lag p50 (ms) | 10.4, 11.1, 9.1 | 12.0, 9.7, 10.1 |
| Lag p99 (ms) | 29.4, 3,890, 16.8 | 220, 17.7, 20.7 |
| CPU seconds per million changes | 4.33, 3.47, 3.65 | 3.90, 3.54, 3.88 |

## Four PostgreSQL shards, at f4e24eed

The same command as at 068bd521. **Five of the six runs failed the lag limit.** The host was contended, so they show no cost either way.

| Figure | 0.3.0 | Fixed |
| --- | --- | --- |
| Seconds that the virtual CPUs waited for the host | 86, 396, 155 | 235, 14, 109 |
| Lag p50 (ms) | 19.1, 28.2, 25.2 | 56.6, 18.2, 21.1 |
| Lag p99 (ms) | 190, 266, 66 | 224, 38, 362 |
| CPU seconds per million changes | 11.68, 12.96, 11.42 | 14.44, 10.81, 11.63 |

## Default workload for 3 minutes, at 5b34af0a

`bin/livemirror bench --rate 3500000 --duration 3m`, which has 200 million rows. **All six runs failed the lag and dashboard limits**, those of 0.3.0 too.
The host was not contended, and each run held the rate within 2%, but log writes stalled on the one shared disk. The cause of those stalls was not examined.

| Figure | 0.3.0 | Fixed |
| --- | --- | --- |
| Time in stalled log writes (%) | 25, 30, 34 | 21, 24, 28 |
| Lag p50 (ms) | 45, 34, 45 | 31, 34, 47 |
| Lag p99 (s) | 10.8, 11.2, 14.9 | 3.7, 12.8, 8.1 |
| Refused dashboards | 3,958; 3,511; 4,042 | 3,155; 3,323; 4,007 |
| Failed queries | 30, 8, 29 | 15, 37, 0 |
| CPU seconds per million changes | 6.06, 5.71, 5.75 | 5.96, 6.00, 5.86 |
