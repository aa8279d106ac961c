# The cost of the fixes after 0.5.0

In each comparison, 4573d122 (0.5.0) and a later commit ran alternately on one 32-core machine. The tables have every run, in order.

## The default benchmark

`bench --rate 1800000 --duration 2m --memory 16g`. Each run held the rate, and had no wrong answer.

| Build | Passed | Lag p50 / p99, ms | Refusals | Errors | Dashboard p50 / p99, ms | Analyst p50 / p99, ms | CPU s per million changes |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 4573d122, contended host | no | 18.8 / 58.3 | 126 | 0 | 12 / refused | 67 / 555 | 5.64 |
| dc6253c5 | yes | 18.1 / 32.8 | 1 | 0 | 36 / 1,001 | 179 / 1,510 | 11.06 |
| 4573d122 | yes | 18.4 / 28.4 | 1 | 0 | 11 / 32 | 62 / 460 | 5.58 |
| dc6253c5 | no | 21.3 / 45.6 | 163 | 233 | 245 / refused | 602 / 5,895 | 12.28 |
| 4573d122 | yes | 16.4 / 24.2 | 0 | 0 | 11 / 26 | 59 / 432 | 5.36 |
| dc6253c5 | yes | 18.4 / 33.0 | 3 | 0 | 37 / 799 | 161 / 1,657 | 11.01 |

In 30-second runs, 57e903c4 took 5.7, 5.4 and 5.0 CPU seconds per million changes, and 6b24946a took 11.3, 10.8 and 11.9. Between them, 57ec3b95 turned a constant of `AggregateCache` into a field that was assigned
after `SHARED` had read it. Every table therefore counted as large. The messages of the 233 errors were not captured.
With that order corrected, 5232a311 takes the CPU time of 0.5.0 at 3.5 million changes a second ([runs](decisions/where-the-time-goes.md#runs)).

## The same after further fixes

f001ead1 also has a clock reading per batch in the sender, and two atomic updates per output batch of a query. Every run passed, without an error or a wrong answer.

| Build | Lag p50 / p99, ms | Refusals | Dashboard p50 / p99, ms | Analyst p50 / p99, ms | Client cores | CPU s per million changes |
| --- | --- | --- | --- | --- | --- | --- |
| 4573d122 | 18.4 / 28.4 | 0 | 12 / 34 | 65 / 452 | 1.78 | 5.81 |
| f001ead1 | 17.8 / 26.2 | 1 | 11 / 28 | 59 / 423 | 1.68 | 5.53 |
| 4573d122 | 16.8 / 26.3 | 3 | 11 / 31 | 63 / 425 | 1.81 | 5.71 |
| f001ead1 | 18.0 / 27.3 | 0 | 11 / 31 | 60 / 425 | 1.63 | 5.38 |
| 4573d122 | 18.1 / 26.7 | 0 | 11 / 28 | 59 / 392 | 1.67 | 5.28 |
| f001ead1 | 18.3 / 28.3 | 1 | 11 / 35 | 61 / 436 | 1.66 | 5.47 |

## The same after the change of query admission

Every run held the rate, without an error or a wrong answer in the measurement.

| Build | Passed | Lag p50 / p99, ms | Refusals | Probe p99, ms | Dashboard p50 / p99, ms | Analyst p50 / p99, ms | CPU s per million changes | Wait for the host's CPUs, s |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 4573d122 | yes | 17.7 / 26.1 | 0 | 10.8 | 12 / 33 | 62 / 448 | 5.55 | 30 |
| e89c0ab8 | yes | 16.9 / 26.5 | 0 | 9.7 | 11 / 29 | 62 / 421 | 5.61 | 3 |
| 4573d122 | yes | 16.8 / 24.6 | 3 | 9.2 | 10 / 29 | 53 / 416 | 5.08 | 4 |
| e89c0ab8 | yes | 17.5 / 25.3 | 0 | 9.8 | 11 / 26 | 56 / 388 | 4.99 | 1 |
| 4573d122 | yes | 17.3 / 24.7 | 0 | 9.6 | 10 / 26 | 52 / 403 | 5.06 | 8 |
| e89c0ab8 | no | 19.2 / 62.5 | 127 | 22.7 | 12 / refused | 67 / 560 | 5.55 | 286 |

The last run exceeded 50 ms only in its final 50 s. Its host was contended, but the time of that contention was not recorded.
In the first 10 s of the warm-up, the first run had two errors, and the fourth and fifth had p99 lags of 53 and 50 s, which were not examined.

[The manual](../docs/benchmarks.md#default-workload) has the runs of 1fe96ee1 at 3.5 million changes a second. They waited 29, 2 and 1 s for the host's CPUs, and those of 4573d122 22, 2 and 1 s.

## A silent source

`bench --scenario source-down --rate 1800000 --duration 110s --memory 16g`. Every run passed, without an error or a wrong answer.

| Build | Recovery, s | Lag p99, ms | Probe p99, ms | p99 of the dashboards that exclude the source, ms | CPU s per million changes | Wait for the host's CPUs, s |
| --- | --- | --- | --- | --- | --- | --- |
| 4573d122 | 2.0 | 29.3 | 10.9 | 35 | 5.93 | 14 |
| d31789e9 | 2.0 | 26.6 | 10.2 | 31 | 5.65 | 1 |
| 4573d122 | 1.5 | 26.3 | 9.7 | 33 | 5.21 | 2 |
| d31789e9 | 1.5 | 26.3 | 9.4 | 40 | 5.55 | 15 |
| 4573d122 | 2.0 | 33.2 | 12.4 | 33 | 5.95 | 108 |
| d31789e9 | 2.0 | 30.7 | 11.6 | 41 | 5.81 | 105 |

Those dashboards were refused once in the third run, and at least twice in the last.

## Database sources

`mirror-local-shards 4 --rows 100000 --warm-up 15s --duration 25s`, at 73,000 changes a second per PostgreSQL shard and 25,000 per MySQL shard, with their logs in memory.
No answer was wrong. The host was contended in all but the last run, which would hide a small cost.

| Build | PostgreSQL: lag p99, ms | CPU s per million changes | MySQL: lag p99, ms | CPU s per million changes |
| --- | --- | --- | --- | --- |
| 4573d122 | 134 (failed), 40, 43 | 11.6, 12.4, 12.7 | 19 (the shards missed the rate), 22, 15 | 29.2, 29.7, 23.5 |
| f001ead1 | 41, 40, 38 | 13.2, 12.3, 9.9 | 21, 19, 16 | 30.2, 28.9, 26.7 |

In 16dc58c9, the PostgreSQL stream reads one message ahead. With the same command, every run held the rate, without an error or a wrong answer.
Its medians of p99 lag and CPU time, 40 ms and 10.6 s, compare with 38 ms and 11.1 s.

| Build | Passed | Lag p50 / p99, ms | Dashboard p99, ms | CPU s per million changes | Wait for the host's CPUs, s |
| --- | --- | --- | --- | --- | --- |
| 4573d122 | no | 21.8 / 145.8 | 20 | 13.6 | 16 |
| 16dc58c9 | yes | 21.9 / 46.7 | 17 | 12.8 | 11 |
| 4573d122 | yes | 22.7 / 38.2 | 13 | 11.1 | 4 |
| 16dc58c9 | yes | 19.9 / 39.8 | 13 | 10.6 | 0 |
| 4573d122 | yes | 22.0 / 37.9 | 16 | 10.7 | 0 |
| 16dc58c9 | yes | 18.6 / 34.0 | 13 | 10.2 | 0 |

0c09a671 also retains dropped columns. Every run held the rate, without an error or a wrong answer.

| Build | Passed | Lag p50 / p99, ms | Dashboard p99, ms | CPU s per million changes | Wait for the host's CPUs, s |
| --- | --- | --- | --- | --- | --- |
| 4573d122 | no | 25.5 / 145.2 | 22 | 12.8 | 99 |
| 0c09a671 | yes | 19.3 / 39.2 | 14 | 10.9 | 1 |
| 4573d122 | yes | 18.7 / 38.6 | 13 | 10.4 | 1 |
| 0c09a671 | yes | 22.0 / 37.8 | 14 | 10.3 | 1 |
| 4573d122 | yes | 22.3 / 37.6 | 14 | 10.5 | 2 |
| 0c09a671 | yes | 19.9 / 39.8 | 18 | 10.8 | 1 |

## The same after the fixes of empty disks and saved positions

The default benchmark at 1.8 million changes a second. No run had an error or a wrong answer. It has no database or Kafka source, so it does not measure their fixes.

| Build | Passed | Lag p50 / p99, ms | Refusals | Dashboard p50 / p99, ms | Analyst p50 / p99, ms | CPU s per million changes | Wait for the host's CPUs, s |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 4573d122 | yes | 17.7 / 26.7 | 0 | 12 / 38 | 67 / 428 | 5.71 | 8 |
| 749de054 | yes | 17.0 / 25.0 | 0 | 11 / 30 | 59 / 418 | 5.37 | 19 |
| 4573d122 | yes | 18.0 / 26.5 | 1 | 11 / 26 | 53 / 389 | 5.24 | 5 |
| 749de054 | yes | 16.3 / 23.6 | 0 | 10 / 28 | 58 / 422 | 5.34 | 2 |
| 4573d122 | no | 17.6 / 463 | 696 | 11 / refused | 66 / 7,073 | 5.58 | 291 |
| 749de054 | yes | 17.8 / 26.3 | 0 | 11 / 28 | 59 / 433 | 5.22 | 2 |

## A node's restart under load

`bench --scenario restart --rate 1800000 --duration 100s --memory 16g` kills one of three nodes and starts it again. In 9af851fe, restores run at a higher priority.
The time until ready runs from the node's first unanswered poll of `/health/ready` to its next status 200, with four polls a second.

| Build | Passed | Ready, s | Lag p99 in each 10 s after the kill, ms | Recovery, s | Lowest saved rate in 10 s, M changes/s | Refusals outside the recovery | Wait for the host's CPUs, s |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 4573d122 | no | 15.3 | 87, 89, 59 | never | 1.79 | 25 | 458 |
| 9af851fe | yes | 9.4 | 49.5, 37, 46 | 0 | 1.80 | 10 | 24 |
| 4573d122 | no | not captured | 289, 35, 53 | 28 | 1.78 | 187 | 227 |
| 9af851fe | yes | 9.4 | 43, 25, 28 | 0 | 1.80 | 1 | 2 |
| 4573d122 | yes | 11.6 | 40, 29, 27 | 0 | 1.80 | 1 | 1 |
| 9af851fe | yes | 10.4 | 42, 27, 29 | 0 | 1.80 | 4 | 1 |

No sender met backpressure, no answer was wrong, and dashboards were fresh after 1.0 to 1.3 s. The first run had 1,171 errors in its warm-up, with a median lag of 5 s.
Both failed runs had a contended host and exceeded 50 ms before the kill, so only the last pair compares the builds.

## A rolling restart

`bench --scenario rolling-restart --nodes 4 --rate 1800000 --rows 20000000 --duration 170s --memory 16g`, on a contended host. Each run held the rate, without an error or a wrong answer.
The first, second and last ended before the last node was ready.

| Build | Passed | Lag p99 by minute, ms | Lag p99.9, ms | Refusals | Wait for the host's CPUs, s |
| --- | --- | --- | --- | --- | --- |
| 4573d122 | no | 173, 115, 103 | 220 | 1,383 | 1,801 |
| 0c09a671 | no | 83, 57, 60 | 128 | 254 | 831 |
| 4573d122 | no | 72, 54, 40 | 113 | 91 | 611 |
| 0c09a671 | no | 49, 52, 75 | 113 | 155 | 427 |
| 4573d122 | yes | 48, 45, 38 | 67 | 42 | 381 |
| 0c09a671 | no | 66, 99, 80 | 140 | 400 | 569 |

## Other costs

Each is one observation on busy cores.

- Once a node's S3 cache has overflowed, it holds a streaming join's own rows. `FETCH 1` from a join of 62 million rows took 11.4 s; the earlier time was not measured.
- While its binary log's file is under 1 MiB, an idle MySQL server with 900 connections used 22% of a core instead of 7%, because the source polls `Com_reset`.

## Commits of writable tables

500 inserts of one row each, on three nodes with a directory as the object store. The host was contended in all but the last run, which would hide a small cost.

| Build | Median, ms | p99, ms |
| --- | --- | --- |
| 4573d122 | 16.3, 17.9, 16.8 | 61, 59, 55 |
| dc6253c5 | 17.4, 17.2, 12.4 | 57, 63, 46 |
