# Cluster runs of release 0.2.0

These runs used AMD EPYC virtual machines with 8 cores, 32 GiB and 24 GB of free disk, one node on each, with
`memory = "12g"` unless stated. Generators and the object store, SeaweedFS 4.18, had their own machines. Each figure is one
run. **No run had a wrong answer. No run with the query load met the lag limit in every minute.**

The environment limits the lag. Traffic passed through user-space tunnels that took about 1.8 of a loaded node's 8 cores, and
a round trip took about 4 ms at the median. Processor speed differed by up to 2 times between machines, and CPU steal,
usually under 10%, came in bursts of up to 54%. Machines that had shown the most steal were left out of later runs.

Clocks were synchronized to about 1 ms, because [skew counts as lag](../../docs/internals/replication.md#watermarks-and-lag). In the runs of the next
four sections, every machine had these settings, which also reach the tunnels' own connections. The first keeps uploads from
overflowing the tunnels' queues.

```sh
sysctl net.ipv4.tcp_wmem="4096 16384 262144" net.ipv4.tcp_rto_min_us=10000 net.ipv4.tcp_slow_start_after_idle=0
```

## Scaling

```sh
livemirror bench --servers NODES --sources S --rows R --rate RATE --warm-up 40s --duration 2m --json
```

Six nodes had 48 sources and 100 million rows, and the larger clusters had both in proportion. Each generator machine sent up to 2.5
million changes a second, as [Benchmark method](../../docs/benchmark-method.md#several-machines) describes. Every run achieved at least 99.9% of
its rate, without backpressure. Two ran for 3 minutes.

| Nodes | Changes/s | Commit | Lag p50 | Lag p99 by minute, ms | Round trip p99 | Node CPU s per million changes |
| --- | --- | --- | --- | --- | --- | --- |
| 6 | 2 M | 4b08914 | 20 ms | 40; 622 with 36% steal on a node | 17 ms | 7.9 |
| 6 | 2 M | 4b08914 | 21 ms | 64; 59; 965 with 54% steal on the generator | 48 ms | 7.9 |
| 6 | 2.5 M | 181d3a0 | 20 ms | 75; 59 | 14 ms | 7.3 |
| 6 | 3 M | 4b08914 | 24 ms | 66; 63; 77 | 12 ms | 6.6 |
| 6 | 3.5 M | 4b08914 | 26 ms | 58; 55 | 10 ms | 5.9 |
| 12 | 3 M | 4b08914 | 23 ms | 42; 69 | 13 ms | 9.9 |
| 12 | 5 M | 181d3a0 | 33 ms | 206; 69 | 14 ms | 7.0 |
| 24 | 10 M | 181d3a0 | 44 ms | 150; 160, with 38% steal on a node | 20 ms | 6.7 |

Throughput scales linearly: at 417,000 changes a second per node, 6, 12 and 24 nodes held their rates with the same CPU per
change. The highest rate that they can hold was not measured, and no rate passed, so there is no scaling efficiency at the lag
limit. Lag grows with the cluster, because a snapshot waits for the slowest machine and watermark reports become less frequent.
Dashboards, which allow 50 ms, were refused 2% to 20% of the time on 6 and 12 nodes, and 53% on 24. In the
24-node run, the machine with heavy steal gave all its leaderships to its partner.

## Growing and draining

```sh
livemirror bench --servers SIX_NODES --rate 1500000 --rows 50000000 --warm-up 40s --duration 6m --json
livemirror admin drain --server HOST:5442 NODE_ID
```

At 4b08914, three nodes joined six, and one of the six was then drained. Round trips took 13 ms at p99.

| Minute | 1 | 2 | 3 | 4 | 5 | 6 |
| --- | --- | --- | --- | --- | --- | --- |
| Activity | 6 nodes | Moves begin | Moves | Moves end, after 2 minutes | A drain of 28 s | 8 nodes |
| Lag p99, ms | 51 | 50 | 70 | 33 | 56 | 39 |

Over the whole run, p99 lag was 49 ms, no query failed except by refusal, and the 8 remaining nodes each led 6 sources.
**Two minutes with moves missed 50 ms**, as did the minute before them. Single sources stalled for up to 320 ms while replicas moved.
During the drain, some queries took 1 to 2.3 s; the cause is not known.

## 100 nodes

```sh
livemirror bench --servers 25_OF_THE_NODES --sources 200 --rows 20000000 --rate 100000 --tick 20ms --warm-up 40s --duration 2m --json
```

100 nodes with 2 cores, 8 GiB and `memory = "3g"` ran the full query load through 25 gateways (181d3a0). One of the other nodes lost
power at the end of the first minute and stayed down. The rate held, and all 31,097 answers and the final hashes were right.

| Figure | 100 nodes | 3 nodes of that size, with 200 sources |
| --- | --- | --- |
| Lag p50 | 115 ms; 1.5 s in the 10 s with the power loss | |
| Lag p99 by minute | Infinite, because of probes that timed out; 269 ms | |
| Probes that failed; dashboards refused | 2%; all | |
| Round trip to a gateway, p50 / p99 | 25 / 71 ms | |
| CPU of an idle node's process | 0.06 cores at the median, 0.14 at most | 0.08 to 0.09 cores |
| `SELECT count(*) FROM hub_load` when idle, median of 100, less that of `SELECT 1` | 7 and 10 ms on two gateways | 5 ms |

The gateways' two cores were nearly saturated, mostly by the tunnels. Watermarks go from every node to every gateway, so with all
100 nodes as gateways, an earlier commit (1c43f0a) saturated them and failed 23% of the probes.

## Five billion parcels

```sh
WORKLOAD="--sources 200 --rows 5200000000 --extra-parcels 5000000000 --rate 1000000 --tick 20ms --start-time TIME"
livemirror bench --servers NODES $WORKLOAD --partition 1/5 --no-queries --scenario uncached-scan
livemirror generate --servers NODES $WORKLOAD --partition I/5 --from-sequence 200000 --duration 20m
```

```sql
SET aggregate_cache = off;
SELECT hub_id, count(*), now() FROM parcel
WHERE status = 'in_transit' AND updated_at < now() - interval '7200 seconds' GROUP BY hub_id;
```

The same 100 nodes held 5.14 billion parcels in 284 GB of files and 38 GB of index per replica (c5edf84, before its rebase). The
preload took 818 s, limited by the object store, and overran the benchmark's schedule. So `bench` timed nothing, but it found all
four tables' hashes right. `generate` then continued the changes, and a separate client timed the query, without checking its answers.

| State | Runs | Fastest | Median | Slowest |
| --- | --- | --- | --- | --- |
| Idle; the slowest was the first scan | 5 | 0.35 s | 0.66 s | 4.1 s |
| Replaying a backlog | 4 | 1.0 s | 1.6 s | 2.2 s |
| At 1 million changes a second | 20 | 0.27 s | 1.2 s | 2.8 s |
| The same, a minute later | 20 | 0.23 s | 0.92 s | 3.0 s |

**The median is under 2 s, but about one run in ten is not.** Eight runs of the last series took under 0.35 s. During that series, two
nodes read 72 and 148 MB/s from their disks and the others almost nothing, which suggests that a scan is slow when a source is read on
the replica that does not have the columns in its page cache. With no other queries, the highest `lag_ms` in `system.sources` was 62 ms at the
median and 99 ms at p99.

## Data larger than memory

```sh
livemirror bench --servers NODES --sources S --rows R --rate RATE --no-queries --warm-up 90s --duration DURATION --json
```

Three nodes of 5 or 6 cores had `memory = "1g"` and `cache_size = "17g"`. Another process locked all but 1,740 MiB of each
machine, which left 1.36 GB for anonymous memory and the page cache together. Each source had 73,000 changes/s. These are single
runs of 24e64fb's changes, before their rebase. The runs with 3 sources had `LIVEMIRROR_NODE_JAVA_OPTIONS="-Xms448m -Xmx448m"`,
because the default heap of 384 MiB collects continuously with 760 million rows per node.

| Sources | Rows | Per node: data; keys; index runs | Disk reads/s | Lag p50 / p99 | CPU per change and replica: replay + prefetch |
| --- | --- | --- | --- | --- | --- |
| 3 | 114 M, for 1 minute | 2.9 GB; 0.65 GB; not measured | 2,000 to 5,000 | 9 / 21 ms; passes | 1.4 + 4.1 µs |
| 3 | 1.14 billion, for 3 minutes | 27.9 GB; 6.5 GB; 5.5 GB | 26,500 | 11 / 56 ms; p99 by minute 44, 39 and 72 ms | 1.9 + 7.3 µs |
| 6 | 250 M, for 2 minutes | 6.5 GB; 1.4 GB; not measured | 31,000 | 18 / 131 ms | 1.4 + 5.9 µs |

Every run held its rate, stayed within `memory`, and had right answers and final hashes. The largest one's nodes were restarted twice
during its preload, it did not measure the rewrite backlog, and its final hash took 9 minutes, because 16 GB per node were only in S3.
With 1.14 billion rows, the data is 20 times the node's memory and the keys are 4.8 times. All of the
node's memory is then 1.8 bytes per row, of which the page cache is 0.5 and the bitmaps 0.125. Ten times the rows cost 1.7 times
the CPU per change. **Only the smallest run met the lag limit, and none of the three had queries.** They predate the buffer
pool, whose [own measurements](../../docs/buffer-pool.md#measurements) include scans from the disk.

## Faults on separate machines

```sh
livemirror verify --servers NODES --rows 10000000 --rate RATE --duration DURATION
```

Three nodes ran while faults were injected from outside. A power loss dropped unsynced writes. Both runs pass every
invariant.
They predate the 350 ms election timeout; the [promise check](independent-check.md) has later runs.

| Visibility gap | 300,000 changes/s, `12g` (22e13df) | 1 million changes/s (7fef24c) |
| --- | --- | --- |
| Answers checked | 52,475 | 51,757 |
| Power loss of one node | 663 ms | 697 ms |
| Its rejoin | 1.3 s | 624 ms |
| Partition from the other nodes | 910 ms | 664 ms |
| Partition from everything; one-way partition | 627 ms; 900 ms | |
| Pause | 684 ms | 689 ms |
| One disk limited to 20 IOPS for 15 s | Under 250 ms | |
| One clock 30 s ahead, then 3 s behind | Under 250 ms | |
| Power loss of all nodes, restarted after 3 to 5 s | 25 s | 30 s, then gaps of up to 2 s for 28 s while the backlog drained |

Touching new memory cost up to 10 s per GiB on these machines, which lengthens a restart.
