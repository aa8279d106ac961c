# Benchmark runs

The runs behind [the benchmarks](../../docs/benchmarks.md), and then the figures of earlier releases that were not measured again.

## 0.3.0

Each comparison alternated two commits on one otherwise idle 32-core AMD EPYC virtual machine without AVX-512. Rows are in run
order. *CPU wait* is the time that the virtual CPUs waited for the shared host, summed over the whole run.

### Default workload

`bin/livemirror bench --rate 3500000 --rows 50000000 --warm-up 25s --duration 20s --json`. 66596d9 is 0.2.0.

| Commit | Result | Lag p50 / p99 (ms) | Dashboard p50 (ms) | Analyst p99 (ms) | Refusals | CPU seconds per million | Slow log writes | CPU wait (s) |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 66596d9 | Passed | 11.6 / 32.1 | 9.3 | 90 | 0 | 3.78 | 0.0% | 105 |
| dcee52ac | Failed | 12.1 / 64.9 | 14.7 | 915 | 33 | 4.44 | 1.8% | 182 |
| 66596d9 | Failed | 10.2 / 50.7 | 8.8 | 76 | 9 | 3.72 | 1.2% | 45 |
| dcee52ac | Passed | 9.9 / 42.5 | 12.3 | 380 | 5 | 4.11 | 2.2% | 6 |
| 66596d9 | Passed | 9.6 / 18.1 | 8.2 | 97 | 0 | 3.49 | 0.5% | 5 |
| dcee52ac | Passed | 9.8 / 26.6 | 12.0 | 113 | 0 | 3.99 | 1.4% | 2 |

The increases in CPU time and query latency have not been profiled.

### Diverse workload

`bin/livemirror bench --workload diverse --rate 1800000 --memory 30g --rows 30000000 --warm-up 20s --duration 20s --json`.
Every run failed.

| Commit | Lag p50 / p99 (ms) | Analyst p99 (s) | Refusals | CPU seconds per million | CPU wait (s) |
| --- | --- | --- | --- | --- | --- |
| c762faf5 | 22,872 / infinite | Infinite | 800 | 16.2 | 84 |
| 9aee3d20 | 5,703 / 9,234 | 11.7 | 795 | 12.2 | 57 |
| c762faf5 | 73 / 214 | 13.7 | 664 | 12.3 | 1 |
| 9aee3d20 | 66 / 357 | 5.7 | 592 | 12.3 | 1 |
| c762faf5 | 99 / 538 | 21.5 | 726 | 12.6 | 1 |
| 9aee3d20 | 57 / 142 | 3.5 | 528 | 12.3 | 3 |

### Analytic queries

`timeout 110 bin/livemirror queries --scale-factor 10 --nodes 3 --sources 12 --memory 20g --runs 3`, without and with `--holdout`.
The timeout was too short: it ended all six runs of the main suite during DuckDB's part. Ratios are Livemirror's time divided by DuckDB's.

| Commit | Holdout geometric mean | Worst ratio | CPU wait (s) |
| --- | --- | --- | --- |
| e4eee411 | Timed out | | 270 |
| 7fedbeb8 | Timed out | | 893 |
| e4eee411 | Timed out | | 348 |
| 7fedbeb8 | 1.03 | 2.81 | 9 |
| e4eee411 | 1.43 | 4.01 | 91 |
| 7fedbeb8 | 1.13 | 3.32 | 27 |

## Earlier releases: the main benchmark

These runs used 32-core AMD EPYC virtual machines with 128 GiB and one disk. Three nodes with `--memory 16g` shared 24
cores, and the generator and clients had 8. [Benchmark method](../../docs/benchmark-method.md) defines the workload and the checks.
No run had a wrong answer.

The processors and disks of these machines differ. Rows marked A ran on one machine with AVX-512, and rows marked B on
otherwise idle machines without it. Light builds at idle priority ran beside the first two A rows.

### Change rate and lag

| `bin/livemirror bench` options | Commit | Result | Lag p50 / p99 / p99.9 (ms) | Dashboard p50 / p99 (ms) | Refusals | Node cores |
| --- | --- | --- | --- | --- | --- | --- |
| **`--scenario long-scan --rate 3500000 --duration 40m`** | b3dd131, A | **Passes** | **11.2 / 28.1 / 39.9** | 10 / 24 | 27 of 96,000 | 16.7 |
| `--scenario long-scan --rate 4500000`, stopped after 150 s | b3dd131, A | Fails | p99 48 to 131 per 10 s | | | |
| `--rate 4000000 --duration 10m` | 7d5f3eb, B | Fails | 11.4 / 314 / 650 | 11 / refused | 2,095 | 16.2 |
| `--rate 5000000 --duration 10m` | b3dd131, B | Fails | 18.4 / 2,220 / 3,561 | 17 / refused | 6,004 | 17.5 |
| `--rate 3500000 --rows 50000000 --duration 30s --no-queries` | d36f9fa, A | Passes | 9.5 / 18.5 / 28.7 | | | 10.7 |
| `--scenario single-source --rate 1500000 --rows 20000000 --duration 30s --no-queries` | d36f9fa, A | Fails | 8.9 / 61.2 / 94.5 | | | 3.3 |
| `--scenario concurrent-scans --rate 2000000 --duration 30s` | d36f9fa, A | Passes | 10.3 / 31.2 / 46.4 | 11 / 26 | 1 | 20.8 |

The 40-minute run has the `soak` mix of changes, and its p99 lag per minute was 19 to 43 ms. The default mix last ran for 10
minutes at 3.5 million at 7fef24c, where it passed with a p99 lag of 31 ms.

**The disk limits the rate.** The three logs take 82 bytes per change together, and all writes 131, on one disk. At 4 and 5
million, slow log writes took 9% and 22% of the time, while a quarter of the nodes' cores were idle. The cluster still applies every change
there, and refuses stale queries.

Sixty concurrent scans pass at 2 million. At 3.5 million they saturate the cores, and p99 lag was 0.4 to 1.4 s on a B machine.

Without queries, the nodes use **3.05 CPU seconds per million changes**, over all replicas and background work.

#### Against the baseline

`bin/livemirror bench --rate 3500000 --duration 30s`, alternating on one B machine. The generator's delay counts as lag, and
the generator is faster than the baseline's too.

| Commit | Result | Lag p50 / p99 of each run (ms) | Refusals | CPU seconds per million changes |
| --- | --- | --- | --- | --- |
| `baseline` | All fail | 30.4 / 127; 17.0 / 72.1; 17.8 / 76.6 | 365; 99; 96 | 5.6; 5.7; 5.6 |
| 7d5f3eb | All pass | 10.3 / 33.8; 9.9 / 28.9; 9.9 / 34.7 | 4; 7; 5 | 4.5; 4.3; 4.2 |

### Scans

```sh
bin/livemirror bench --scenario scan-comparison --rate 1000000 --rows 100000000 --duration 21s --warm-up 15s
```

Median milliseconds through JDBC at d36f9fa on A, with `aggregate_cache` off. DuckDB 2.0 has the same live rows and cores.

| Query | Under the change load | Idle | DuckDB |
| --- | --- | --- | --- |
| `stuck_parcels` | 13.4 | 11.6 | 22.7 |
| `parcels_by_status` | 16.8 | 13.3 | 24.3 |
| `parcels_by_country` | 17.0 | 13.7 | 26.5 |
| `hub_reconciliation` | 12.7 | 12.4 | 19.1 |
| `orders_by_status` | 9.4 | 8.4 | 13.2 |
| `orders_by_market` | 9.9 | 8.6 | 15.0 |
| `scans_by_hub` | 11.2 | 9.0 | 14.4 |
| `recent_hub_scans` | 7.4 | 6.8 | 15.9 |
| `value_by_destination` | 27.3 | 19.9 | 38.9 |
| `daily_revenue` | 16.7 | 12.5 | 112.2 |
| `dwell_by_hub` | 19.7 | 30.2 | 24.3 |
| `parcels_by_channel` | 31.9 | 21.8 | 99.8 |
| `top_parcels` | 8.8 | 8.1 | 109.3 |

Idle, Livemirror is **2.42 times as fast** by geometric mean. `dwell_by_hub` was slower than DuckDB, at 0.81. Under the
load, a query takes 1.15 times its idle time, and 1.02 times on reserved cores. This run missed the lag limit, with a p99
of 79 ms and slow log writes for 8% of the time.

#### One billion parcels

```sh
bin/livemirror bench --scenario uncached-scan --rate 2000000 --rows 1030000000 --extra-parcels 970000000 --duration 30s
```

At b3dd131 on B, the run passes with a p99 lag of 33 ms. The stuck-parcel query without the cache takes **571 ms** at the
median and 912 ms at most. Beside it, the cached dashboards take 10 ms at the median and 42 ms at p99.

### Faults

```sh
bin/livemirror verify --rate 3500000 --rows 200000000 --memory 16g --outage 6s --interval 4s \
  --faults kill-during-large-transaction,pause,backlog,kill,rolling-restart
```

At b3dd131 on B, every invariant holds, with 52,421 answers checked. A backlog of 6 s drains at 9.6 million changes per second.

| Fault | Visibility gap (ms) | p99 lag on two nodes (ms) | p99 lag at the rejoin (ms) | Restart to first answer (s) | Dashboard p99 (ms) |
| --- | --- | --- | --- | --- | --- |
| `kill` | 147 | 15 | 62 | 14.7 | 45 |
| `kill-during-large-transaction` | 726 | 16 | 70 | 14.2 | 58 |
| `pause` | 691 | 25 | 139 | | 706 |
| `rolling-restart` | 6 | | 77 | 14.9 | 60 |

**A rejoin misses the 50 ms limit.** Dashboard latencies are those of the answered queries; the others were refused as
stale or failed with their node.

## Earlier releases: scenarios

[Benchmark method](../../docs/benchmark-method.md) defines the scenarios. **No run had a wrong answer.**

### On 32 cores

Each row is one run of `bin/livemirror bench --scenario NAME --rate 3500000` on machine A of the main benchmark.

| Scenario | Rows | Duration | Commit | Lag p50 / p99 | Result |
| --- | --- | --- | --- | --- | --- |
| `long-scan` | 200 M | 40m | b3dd131 | Passes | The scan returned exactly its snapshot after 2,399 s. Memory stayed at 11.63 to 11.75 GiB, with 1,345 rewrites a minute. The pin retained 9.56 GiB of disk for a snapshot of 9.52 GiB, and none 45 s after its end. |
| `soak`, its control | 200 M | 1m | d36f9fa | 10 / 38 ms | Passes, with 11.82 GiB of memory. |
| `overlapping-scans` | 100 M | 2m | d36f9fa | 10 / 26 ms | Passes. Memory was 11.48 and 11.54 GiB. The 60 pins retained 24 GiB of disk together, for snapshots of 5 GiB each, and none afterwards. |

With `--scenario large-transaction --rate 1000000 --rows 20000000`, a transaction of a million changes delayed visibility by
634 ms, including its generation (24e64fb's changes, on a B machine).

### On 8 cores

Each row is one run of commit `b3dd131`, with three nodes and the clients on one 8-core AMD EPYC virtual machine with
32 GiB: 6 cores for the nodes and 2 for the clients. The hosts were shared; steal is the run's mean CPU steal.

```sh
bin/livemirror bench --scenario NAME --rate RATE --duration DURATION \
  --sources 12 --rows 10000000 --warm-up 60s --memory 4g --json
```

| Scenario | Rate | Duration | Steal | Lag p50 / p99 | Minutes over 50 ms | Result |
| --- | --- | --- | --- | --- | --- | --- |
| `soak` | 200,000 | 10m | 1.7% | 6.4 / 17 ms | 0 | Passes. Memory stayed at 2.55 to 2.57 GiB, and disk at 1.52 to 1.57 GiB. [Storage](earlier-releases.md#steady-state) has its file sizes and write amplification. |
| `hot-rows` | 1,050,000 | 10m | 0.6% | 8.3 / 32 ms | 1 | **Fails** on lag in the first minute, 148 ms. Last minute over second: dashboard latency 0.94, memory 1.02, disk 1.02. |
| `hot-rows` | 1,050,000 | 10m | 0.9% | 9.6 / 39 ms | 2 | **Fails** on lag in minutes 1 and 3, 75 and 140 ms, and on the dashboard latency ratio of 1.27. Memory 1.01, disk 1.10. |
| `hot-rows` | 1,050,000 | 10m | 0.6% | 11 / 333 ms | 3 | **Fails** on lag in minutes 1 to 3, up to 452 ms, with 1,268 refused dashboards. The generator fell behind, by 338 ms at p99. The ratios were 0.77, 1.03 and 1.03. |
| `source-down`, 48 sources | 50,000 | 30m | 0.6% | 6.6 / 15 ms | 0 of 15 | Passes. During the 15-minute outage the other sources saved within 7 ms, and memory grew from 2.56 to 2.61 GiB. Disk grew from 1.4 to 3.7 GiB and then fell to 1.7. Freshness returned in 6.6 s. |
| `source-down`, 48 sources | 100,000 | 30m | 0.9% | 21 / 99 ms | 15 of 15 | **Fails** on lag before and after the outage, with 4,219 refused dashboards. The nodes used 5.3 of their 6 cores. The other sources saved within 14 ms, memory grew from 2.55 to 2.71 GiB, and disk from 1.5 to 4.8 GiB. Freshness returned in 27 s. |

`hot-rows` updates each of 1,000 rows 1,000 times a second. In all three runs, p99 lag was under 35 ms in each of minutes 4 to 10.

#### A transaction larger than memory

```sh
bin/livemirror bench --scenario large-transaction --bulk-size 40000000 --memory 1g --sources 4 \
  --rows 5000000 --rate 20000 --no-queries --warm-up 20s --duration 74s
```

The 40 million changes are applied atomically, and no node exceeds its 1 GiB. **All three runs miss the limit of 1 s per
million changes**, which includes generating and sending them.

| Steal | Visibility delay | Generator delay, p99 | Peak memory |
| --- | --- | --- | --- |
| 0.4% | 41 s | 13 s | 0.87 GiB |
| 0.2% | 50 s | 12 s | 0.87 GiB |
| 2.5% | Over 59 s, when the probes ended. The run also failed on its rewrite backlog. | 19 s | 0.90 GiB |

## Earlier releases: other interfaces and peers

Timings of what the [main benchmark](../../docs/benchmark-method.md) does not use. They are from one run of commit `6dcc011` on an
otherwise idle 32-core AMD EPYC virtual machine, unless stated.

### Method

```sh
PEER_URL=postgresql://postgres@127.0.0.1:9990/postgres distribution/benchmarks/time-interfaces 2000000
```

Three new nodes have `--memory 2g`, and `aggregate_cache` is off. Times are elapsed, and include the client's start: 0.6 s
for a `livemirror` command. Tables have 2 million rows and 4 or 5 columns, unless stated. DuckDB is conda-forge's
`duckdb-cli`. PostgreSQL 18 has `shared_buffers = 24GB`, `synchronous_commit = off`, `wal_level = minimal`,
`max_wal_size = 64GB`, `checkpoint_timeout = 30min` and `wal_buffers = 256MB`.

### JSON Lines ingest

One `livemirror ingest` process sends transactions of 10 changes to one source. The time ends when a query sees the last
one. The peers load the same file in bulk into a table with the same key, with no replica.

| Input | Time | Peers |
| --- | --- | --- |
| 10 rows, the cluster's first | 1.5 s | |
| `bigint` key, 243 MiB | 3.2 s | DuckDB 2.1 s, PostgreSQL 12.7 s |
| `uuid` key, 308 MiB | 4.1 s | |
| `text` key, 274 MiB | 3.3 s | |
| `(text, bigint)` key, 293 MiB | 3.2 s | |
| Spread over 200 tables | 3.9 s | |
| 100,000 rows of 201 columns, 255 MiB | 3.1 s | |
| 2 million updates of 1 of 4 columns, to random rows | 3.2 s | |
| 100,000 updates of 1 of 201 columns, to random rows | 3.8 s | |

### Queries and export

A query's figure is the median of three runs of `psql`. A lookup's is the mean of the second 3 s run of `pgbench`, with
one connection and a prepared statement.

| Request | Time | Peers |
| --- | --- | --- |
| Lookup by `bigint` key; by `text` key | 0.39 ms; 0.66 ms | |
| Sum in 7 groups | 41 ms | |
| Top 10 of 2 million `bigint` groups; `text` groups | 215 ms; 293 ms | |
| `count(DISTINCT uuid)` | 173 ms | |
| `SELECT *` | 0.93 s | PostgreSQL 1.33 s |
| `COPY TO STDOUT` | 0.67 s | PostgreSQL 0.92 s |
| `livemirror export` of 10 rows to Parquet | 1.5 s | |
| `livemirror export` to CSV | 1.0 s | DuckDB, in process, 0.25 s |
| `livemirror export` to Parquet | 2.4 s | DuckDB, in process, 0.28 s |

### Start-up and idle cost

| Quantity | Figure |
| --- | --- |
| `cluster start`, empty; with 8.1 million rows | 3.3 s; 5.5 s |
| The first query after that start; the second | 164 ms; 79 ms |
| `demo` on 2 cores: the connection details; the first live line | 10 s; 15 s |
| Create 200 tables in one script; 200 sources | 0.33 s; 0.21 s |
| Idle CPU per node, 1 source | 3% of a core |
| Idle CPU per node, 201 sources without senders and 207 tables (commit `1c43f0a`, on a busy machine) | 56% of a core |

### TLS

`bin/livemirror bench --rate 3500000 --rows 50000000 --warm-up 20s --duration 15s`, one run each:

| Option | Result | p99 lag | CPU seconds per million changes, with queries |
| --- | --- | --- | --- |
| None | Passed | 30.6 ms | 3.92 |
| `--tls` | Passed | 27.4 ms | 4.08 |

### Peers as mirrors

The same change stream, from 48 sources into 2 million rows, goes to each system in turn. The machine is one 8-core AMD
EPYC virtual machine, which also runs the generator, and the commit is `b3dd131`. CPU steal was at most 1.7%, and no run
had a wrong answer.

```sh
COMMON="--rows 2000000 --warm-up 90s --duration 15s --rate RATE"
bin/livemirror bench $COMMON --no-queries --memory 4g
bin/livemirror bench $COMMON --peer "$JDBC_URL" --peer-connections 8
LIVEMIRROR_JAVA_OPTIONS=-XX:ActiveProcessorCount=1 bin/livemirror bench $COMMON --peer duckdb    # DuckDB's thread count
```

| System | Highest rate with p99 lag under 50 ms | Its lag, p50 / p99 | Other rates, and their p99 lag |
| --- | --- | --- | --- |
| Livemirror, three durable replicas | 1,124,000 | 8 / 27 ms; again 11 / 31 ms | 474,000: 42 ms; 843,000: 10 ms; 1,298,000: 135 ms |
| PostgreSQL 18, one copy, asynchronous commit | 86,000 | 7 / 43 ms; again 6 / 44 ms | 77,000: 16 ms; 97,000: 55 ms; 124,000: 76 ms |
| DuckDB 2.0, one copy, 1 thread | 500 | 20 / 46 ms | 1,000: 54 ms |
| DuckDB 2.0, 2 threads; 8 threads | None found | | 1,000: 64 ms; 500: 55 ms |

PostgreSQL has `shared_buffers = 8GB`, `synchronous_commit = off`, `wal_level = minimal`, `min_wal_size = 4GB`,
`max_wal_size = 12GB`, `wal_init_zero = off`, `wal_buffers = 256MB`, `checkpoint_timeout = 30min` and
`random_page_cost = 1.1`, and checkpoints before each run. DuckDB's figure is a limit of latency, not of throughput: a
batch has a fixed cost of tens of milliseconds.

The result depends on the warm-up and on the machine. With `--warm-up 30s` on another machine of the same size, where
Livemirror's lag was still falling when the measurement began, it passed at 158,000, PostgreSQL at 45,000, and DuckDB at
no rate. [The journal](measuring-on-virtual-machines.md) lists those runs.
`distribution/benchmarks/find-peer-rate LOW_RATE HIGH_RATE STEP_COUNT BENCH_OPTION...` runs such a bisection.

### Limits

- `ingest` parses on one thread. Use one process per source, or the Java client.
- An export takes 4 to 8 times as long as DuckDB's, much of it the fixed cost of a new JVM.
- An update costs about 0.2 µs for each column that it omits ([storage](../../docs/internals/storage.md)).
- Idle CPU grows with the number of sources, and is higher just after their creation, when the table above measures it. From
  40 s after it, 200 sources with 207 tables took 11 to 17% of a core per node (`f6a180f`, on a busy machine).
