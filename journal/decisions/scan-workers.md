# Stripes and scan workers

A source was scanned on one replica, with the cores that replay leaves. More scans needed more replicas that each replay everything, and
the largest source bounded every query.

## One mechanism

A `Split` is a source, a set of its stripes, and the replica that pins it. A replica that runs a split applies the stripes to its own views. For a
worker, the same views are encoded. So failover, hedging and the resumption of streams have one implementation, and the replicas can take over
from the last worker in the middle of a cursor.

| Question | Choice | Rejected, without being built |
| --- | --- | --- |
| How does the gateway name stripes, when it knows no row id ranges? | A mask of 64 slots: stripe `n` is in slot `n % 64`. A source is then on at most 64 workers. | Asking replicas for their ranges costs a round trip, and a list of 6,000 stripes per source at full size. |
| Stripe size | 2^20 row ids, twice the largest file | 2^22 leaves the benchmark's tables one stripe per source. |
| Owners | Rendezvous hashing, with the load bounded to 1.03 of the mean in each prefix of the slots | Plain rendezvous hashing of 150 stripes over 4 workers leaves the busiest 15% above the mean (computed). |
| Rows in write buffers | The replica encodes each column as a small data file, and the worker caches it by row group and row range. A growing buffer is cut every 2,048 rows. | If the replica scanned them, or sent them for each query, its cost would grow with the scans and not with the changes. |
| Bitmaps | Windows of 2 million rows, two ahead of the scan, with runs of equal words collapsed | Sending them with the file list takes 1 GB per full-size source. |
| Which plans may be striped | An allowlist over the physical fragment (`StripeAnalysis`) | A planner's mark on `Gather` would be stale after `BroadcastFallback` and `FragmentDispatch`, which cut fragments at run time. |
| Joins within a source | Whole sources, or the probe table's stripes if nodes would be idle | Striping them always repeats each build on every worker. The price is that a worker caches the joined columns of its whole sources too. |
| Which workers are up | The gateway probes them on the query channel. | A field in the watermark reports |

## What went wrong

- The first run returned every row twice: the stripes reached the node, but not its `PinnedSource`. Tiny stripes showed it at once.
- The limit on a buffered column counted decoded bytes. Strings with a long common prefix then sent every scan back to the replicas, with right answers,
  so only an assertion on `Fragments on scan workers` noticed. It now counts encoded bytes.
- `ScanReadAhead` opened files inside a monitor. Opening gives up the thread's slot, so the other threads could hold all slots while they waited for the monitor.
  Replicas have their files open, and workers do not. Found by reading.
- `SET scan_stripe_rows = 1` would have made a replica keep 4 bytes of bounds per row. Large tables now get at least 65,536 row ids per stripe, or at most about 130,000 stripes.
- A build input that each node computes must be equal on all of them. `row_number()` with ties is not, so only scans and joins of them qualify.
- A plan for one source had a single-step aggregate, which cannot be striped. The planner now splits it if the table is large and the groups are few.

## Checks

| Check | Result |
| --- | --- |
| `StripedQueryTest`, `LargeAggregationTest` | No difference from PostgreSQL with stripes of 1 and of 1,000 rows |
| `scan_worker_history.py`, seed 1 on a directory and seed 2 on S3 | 1,565 and 2,498 answers through 10 faults each, and 80 and 141 rewrites. None was wrong, and no query failed. |
| `scan_worker_features.py` | Workers and replicas agree through indexes, DDL, a truncation, a row policy and a join with a temporary table |

## Measurements

Each is one run of `bench --scenario scan-scaling`. The first two are on 48db16c8, which did not stripe probe tables.

| Arguments and cores | Result |
| --- | --- |
| `--scan-workers 4 --rate 1800000 --duration 150s --memory 12g`; 12 cores for the 3 replica nodes, 3 per worker | Scans per second: 7.24 on the replicas, 13.7 on 4 workers, 4.58 on one (3.0 times). Speed per core 0.73 of a replica's. Replicas spend 0.34 cores per worker core. p99 lag by minute 101, 96 and 36 ms, with 479 refusals. One scan failed or took over 30 s; which of the two is not known. |
| `--sources 1 --rows 100000000 --rate 73000 --duration 60s --memory 12g`; 24 shared cores | 48.9 scans per second with stripes, 52.6 without |
| `--scan-workers 1 --nodes 1 --sources 4 --rows 30000000 --rate 150000 --memory 4g --no-queries --duration 110s --clients 3`; 2 cores and 1, on a shared machine | Speed per core 1.07; 0.33 replica cores per worker core; p99 lag 21 ms |
| `--nodes 2 --sources 1 --rows 40000000 --rate 20000 --memory 3g --no-queries --no-pinning --duration 40s`; each node moved to 2 cores with `taskset`, on a busy machine | 31.1 with stripes, which ran first and so with colder code, and 35.8 without |

In the last run the nodes used 2.2 of 4 cores, and none of 8 `EXPLAIN ANALYZE` of one grouping was striped. So these two runs show that the second
replica was hardly used, and not what stripes gain. The cause was the estimate: that grouping had 3,000 groups and an estimate of 50,000, above the
limit of 10,000. The limit is now the minimum of an exchange, 200,000. The benchmark's other four scans were striped, or too small.

With 4 workers the replicas used 11.1 of their 12 cores, against 7.9 without scans, which probably explains the lag. In a profile of a smaller run, 30% of the
`pin-server` threads' time encoded buffered columns, 19% listed and pruned, and 10% sent replies. The gateways' final aggregation is on those nodes too.
At 0.34 cores per worker core, the replicas would limit 16 workers.

## Later runs

One run each on 32 cores, of main shortly after c4497bc4.

| Arguments | Result |
| --- | --- |
| `--nodes 2 --separate-nodes --sources 1 --rows 100000000 --rate 73000 --duration 60s --memory 12g`; 12 cores each | 49 scans a second against 39: **1.25 times**. Mean ms with and without stripes: revenue 11 and 12, dwell 19 and 26, join 25 and 24, top-N 6.9 and 4.2, destinations 35 and 57. The striped half runs first, with colder code. |
| The 4 workers again, with 144 s of waits for the host | **Failed.** 8.7 scans a second against 3.3 on one: 2.6 times. Speed per core 0.39. p99 lag 258 ms, and 27 to 37 ms in the phase without scans. No scan failed. |

These scans are too short for 1.7: striping costs a few milliseconds, and each replica repeats a join's build.

In the second run the replica nodes used 8.6 of their 12 cores without added scans, 10 with four workers and 11 with one, so the later phases' load is not mainly the workers'.
Replay's threads waited 11.8 cores' worth of time for 3.8 of work. The `pin-server` threads used 0.8 cores, mostly to encode buffered columns. One node's safepoints took 10.6 s in all, and up to
533 ms, probably because its threads of low priority waited behind the other nodes. Not built: encoding each buffered row once, not once in a growing part and again in a complete one.
Sixteen workers were not run, because four do not pass.
