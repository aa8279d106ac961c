# Measurements of releases 0.1.0 and 0.2.0

These figures were in the manual until 0.3.0, which changed the log, the reading of files, checkpoints and the operators. They were
not measured again, so they describe the earlier code. `run` is the shell function in [the storage page](../../docs/internals/storage.md#benchmarks-and-tests).

## Storage

On one core of a shared 32-core AMD EPYC virtual machine with other jobs running.

`run workload io.livemirror.workload.storage.ReplayBenchmark 7 29000000 100` replays the benchmark's changes, in 4 ms
batches at 73,000 a second per source, into an uploader and a follower. The ranges are over its last
four 10 s intervals:

| Quantity | Result |
| --- | --- |
| Replay, per change and replica, without decoding | 590 to 640 ns, at a load average over 100. Run in lock step, 0.1.0 takes 1.5 times as long. |
| Decoding, per change and replica | 80 to 84 ns and 60 bytes of heap |
| Garbage collection and installs, per change and replica | 30 to 31 ns |
| Flushes, rewrites, runs, checkpoints and adoptions, per change | 280 to 420 ns |
| Longest replay step (the workload has transactions of 5,000 changes); longest install or collection step | 2.9 ms; 1.6 ms |
| Data files written per change | 32 to 48 bytes, which is 1.3 to 1.9 times its new rows as preloaded (0.8 rows of 31 bytes) |
| Dead rows per live row, still rising toward the limit of 0.4 in files | 0.28 to 0.34 |
| Memory per replica: write buffers; hash tables; history | 6 MB; 37 MB; 3 MB |

`run workload io.livemirror.workload.storage.PartialUpdateBenchmark 300000` updates 1 of 201 columns of random rows in
43 to 45 µs each.

`run storage io.livemirror.storage.rowgroup.VisibilityBenchmark` builds the bitmap of 524,288 rows at a snapshot that is
1,000 deletions old, and compares that with summing one column of them, which takes 0.6 to 1.2 ms. The ranges are over
three runs of commit `b3dd131` on an 8-core AMD EPYC virtual machine:

| Rows in the chain | 0% | 10% | 45% | 90% |
| --- | --- | --- | --- | --- |
| Bitmap | 5.9 to 15 µs | 11 to 12 µs | 9.3 to 12 µs | 8.3 to 10 µs |
| Share of the scan | 0.7 to 1.4% | 1.2 to 1.6% | 1.0 to 1.4% | 1.0 to 1.3% |

During a bulk load, a replay step took up to 68 ms. A partial update took 0.2 to 0.5 µs per omitted value if the old row was cold.

A scan of 26 million rows per source took up to 3 s instead of 0.3 s, probably because it had moved to the other serving replica and found
its columns on disk.

### Steady state

These are from the last 5 minutes of the 10-minute `soak` run, with 10 million live rows and
200,000 changes a second. They are sampled every 2 s from `system.tables`, and from the nodes' metrics of flushed and
rewritten bytes. The live data is taken as the size of the same number of rows in files right after the preload, 37.4 bytes each.

| Quantity | Result |
| --- | --- |
| Data files per live row | 46.0 bytes, which is **1.23 times the live data**. The whole run's peak was 1.29 times. |
| Dead rows per live row | 0.22 |
| Index runs per live row | 9.9 bytes |
| Data files written per change | 59 bytes: 17 by flushes, and 42 by rewrites and merges |
| Write amplification of data files | 2.3 times a change's new rows (0.7 rows of 37.4 bytes), or 3.4 times the flushed bytes |
| All disk writes per change, over the whole 10 minutes | 176 bytes, of which the three write-ahead logs are 92 |

## TPC-H

`livemirror tpch --scale-factor 10 --memory 40g --runs 3` loads one node with one source through the change log, and
times the 22 queries through JDBC with `aggregate_cache` off. It then does the same with DuckDB 2.0 in the command's process,
on the same rows and cores, and compares the answers. Each time is the median of 3 runs after 2 warm-up passes, on a
32-core AMD EPYC virtual machine. No changes arrive during the queries. This is not an audited TPC-H result.

Livemirror takes **0.51 of DuckDB's time** by geometric mean. Its worst ratio is 1.47, on query 1.

| Query | 1 | 2 | 3 | 4 | 5 | 6 | 7 | 8 | 9 | 10 | 11 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Livemirror, ms | 99 | 20 | 33 | 30 | 36 | 10 | 45 | 35 | 121 | 81 | 23 |
| DuckDB, ms | 68 | 52 | 89 | 86 | 105 | 22 | 79 | 107 | 272 | 242 | 26 |

| Query | 12 | 13 | 14 | 15 | 16 | 17 | 18 | 19 | 20 | 21 | 22 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Livemirror, ms | 23 | 149 | 35 | 41 | 83 | 50 | 185 | 18 | 22 | 105 | 23 |
| DuckDB, ms | 67 | 215 | 60 | 45 | 121 | 57 | 222 | 56 | 72 | 157 | 77 |

Those figures are of release 0.1.0. With several sources, the joins that are not on a shard key transfer rows. These runs have
`--nodes 3 --sources 12`:

| Scale factor | Cores | Commit | Ratio to DuckDB, geometric mean | Worst ratio |
| --- | --- | --- | --- | --- |
| 10, with `--memory 20g` | 32 | b3dd131 | 0.87 | 1.78, on query 1 |
| 10, with `--memory 8g` | 8 | 1954510a | 0.97 | 2.56, on query 11 |

The last row is of 0.3.0.

## sql-logic-test

| sql-logic-test files, every query | Queries | Same rows | Same error | `0A000` | Different |
| --- | --- | --- | --- | --- | --- |
| `select1` to `select5`, `evidence` and `random` | 3,619,989 | 3,619,872 | 112 | 2 | 3 |
| `index/between`, `index/in` and `index/random` | 441,285 | 434,860 | 6,425 | 0 | 0 |

The counts are from commits `1f7ff88` and `791290f`. The three different queries failed with a division by zero that
PostgreSQL never reaches. Their two causes have been fixed, and `QueryStructureTest` has a query for each. The other
`index` files have run only in a sample of every 50th query, with no difference.

## PostgreSQL sources

PostgreSQL 18, the nodes and the clients shared 3 cores of a busy 32-core AMD EPYC virtual machine, over loopback. The loaded table
has 3 million rows of 10 columns, and is mirrored by one node.

| What | Result | Method |
| --- | --- | --- |
| Initial load | 0.43, 0.71, 0.66 and 0.67 M rows/s | From `CREATE SOURCE` to the first answer, with 2, 1, 2 and 1 connections. `COPY TO STDOUT` into /dev/null: 0.80 and 0.94 M rows/s. |
| Lag at a low rate, version 0.2.0 | p50 10 and 9 ms, p99 25 and 24 ms | Three nodes and four servers, one of them PostgreSQL 15, each with `pgbench -R 250`. A client probed 100 times a second, twice for 30 s. In the 20 s before, just after the start, p99 was 108 ms. |

## The simulator

At commit `7d5f3eb`, seeds 0 to 99,999 ran without a violation: 2.7 billion events and 14 million checked snapshots.

## Storage figures that the manual had until 0.5.0

### Many files

`run execution io.livemirror.execution.aggregate.FileCountBenchmark 95000 300` loads 95,000 files of 256 rows, and applies
10,000 changes a second for 300 simulated seconds, with 20 stuck-parcel dashboards. With `850` it ends at 3,547 files. These
are one run each, with a heap of 4 GiB on a 4-core virtual machine that also ran a generator:

| Files at the end | 3,547 | 101,504 |
| --- | --- | --- |
| CPU time of a replay step: p99; longest | 0.41 ms; 2.3 ms | 0.42 ms; 2.2 ms |
| Bytes per checkpoint: metadata; files and runs | 294 KB; 3.7 MB | 393 KB; 2.4 MB |
| Finding a key's row groups: median; p99 | 16 µs; 119 µs | 18 µs; 98 µs |
| Cached dashboard: median; p99 | 2.0 ms; 15 ms | 2.9 ms; 9.6 ms |
| Largest background task, including the load: CPU time; output | 0.2 s; 1.3 MB | 1.1 s; 24 MB |

The last row grows until an index merge reaches its step of about 4 million keys. The larger table has 24 million.

### Many tables

`run workload io.livemirror.workload.storage.ManyTablesBenchmark HOST 5440 48 2000 60` gives each of 2,000 tables a change a
second in each of 48 sources, and checks every probe's answer. With three nodes of `memory = "16g"` and S3 on one 32-core machine,
p99 lag was 17 ms in the minute after the warm-up, and 1.3 s in the minute of warm-up. Each second, the cluster sent 23 PUT, 24 DELETE,
38 GET, 9 LIST and 5 HEAD requests.
