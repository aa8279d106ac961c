# Measuring on shared virtual machines

The results are in `journal/decisions/benchmark-runs.md` and `docs/benchmarks-cluster.md`. These are the wrong turns on the way.

| Symptom | First guess | Finding |
| --- | --- | --- |
| Lag p99 rose from 20 to 200 ms for minutes at a time | Rewrites | It followed CPU steal. Idle-priority spin loops cut steal to 1% on one machine, but raised median lag from about 7 to 11 ms. With network tunnels they raised it to 120 ms at 1.5 M changes/s on 6 nodes, so they were dropped and those runs were stopped. Two finished runs used them: `rewrite-race` at 250,000/s had p99 53 ms, and `large-transaction` had a 2.0 s delay. An earlier `rewrite-race` at 150,000/s without them had a minute at 1,044 ms, with 49% steal. |
| Analyst p99 grew with the run's length, to 3.6 s | A slow first query on each connection | The client woke about 1% late from a long timed wait. Waiting in halves against the wall clock brought it to 0.1 s. Runs at acc81f5 and earlier overstate analyst latency. |
| Two thirds of dashboards were refused at a lag of 25 ms | A regression in the lag bound | Two gateways' clocks were 64 and 95 ms ahead. Synchronizing them during a run ended the refusals. |
| A run with an injected torn transaction passed | | With `--no-queries`, no client read the delayed deletes. The injection now also delays a counter that the probes sum. |
| The 3.2-billion-row run measured no lag | | Its start time assumed the preload rate of a 400-million-row run, 12.5 M rows/s. It reached 7.6 M. |
| A transaction of 40 million changes delayed visibility by 35.0 s in three runs at b3dd131 | | With `--duration 50s`, the probes end 35 s after it, so that is a lower bound and the criterion of 40 s cannot fail. With 74 s, the delays were 41, 50 and over 59 s. Of the three short runs, with 0.1, 12 and 26% steal, the first failed on its rewrite backlog and the last on lag. None exceeded 0.87 GiB or had a wrong answer. |
| One `bench` run failed to start, because port 31004 was in use | | That machine's ephemeral ports were 16384 to 32767, which overlaps the ports that `bench` chooses, 12000 to 31999. `--base-port` avoids it. |
| Lag spikes of 60 to 225 ms on 6 nodes with 40% of their CPU idle | Rewrites | Uploads to S3 sent bursts of megabytes, which the tunnels dropped together with log packets. Limiting `tcp_wmem` to 256 KiB during a run cut a node's fast retransmissions from tens per 20 s to about one, and p99 per 10 s from 34-69 to 32-48 ms. The tunnels are TCP on the same kernel, so the setting reaches them too. |
| All sources of one leader stalled for 50 to 70 ms every few seconds | The JVM's trim of the native heap, which takes 20 to 140 ms every 10 s | Without it, p99 at 2.5 M changes/s was 62 ms against 68, with the same spikes. They came with bursts of steal and slow round trips. A real-time thread on each CPU was never 20 ms late, and safepoints rarely took 10 ms. The cause is not isolated. |
| A preload of 5.2 billion rows stopped at 10% | | SeaweedFS had created volumes on one server only, whose process died. Volumes are now created before a run. |
| The second attempt overran its start time by 7 minutes | The nodes | The store's 2-core machines were saturated while the nodes were 60% idle. The benchmark still checked the final hashes, and the scans were timed under a resumed `generate`. |

## Where the lag and the packets come from

At 2 M changes/s on 6 nodes (2b14357), a source's lag was 13 ms at the median and 28 ms at p99 on the four faster machines,
of which replay was 0 and 10 ms. On the two slower ones it was 17 and 37 ms. The snapshot waits for the slowest of all sources.

| Sent by one of 12 nodes at 4 M changes/s (b915aac) | Packets/s | MB/s |
| --- | --- | --- |
| TCP acknowledgements on peer connections, which carry data one way | 4,600 | |
| Watermark reports | About 4,000 | 6 |
| Log replication | About 3,500 | 18 |
| Acknowledgements to senders | 2,200 | |
| Uploads to S3 | 1,700 | 16 |
| Query fragments and results | About 600 | |

The kinds of peer traffic are told apart by their connections' mean packet size, so that split is approximate. The tunnels took 1.8 cores.

Before the fix of the successor's election, a run that grew from 6 to 9 nodes at 1.5 M changes/s had a p99 lag of 34 to 47 ms in
seven of its eight minutes, and 188 ms in the other. The published run, on other machines, was already at 51 ms before any move.

## Runs of version 0.1.0

These had `memory = "8g"`, default TCP settings and one or two minutes of measurement. None met 50 ms.

| Nodes | Changes/s | Commit | Lag p50 / p99 | Node CPU s per million changes |
| --- | --- | --- | --- | --- |
| 6 | 1 M | 22e13df | 46 / 231 ms | 14.2 |
| 6 | 2 M | acc81f5; 7fef24c | 23 / 64 ms; 31 / 89 ms | 9.0; 8.8 |
| 12 | 2 M | acc81f5 | 30 / 79 ms | 13.8 |
| 12 | 4 M | 30b2a59; 7fef24c | 65 / 192 ms; 47 / 113 ms | 7.5; 8.5 |
| 24 | 8 M | 368b52d; 7fef24c | 106 / 343 ms; 65 / 153 ms | 7.5; 7.8 |

Growing and draining at 1.2 M changes/s had a p99 of 271 and 74 ms. 100 nodes answered 40 of 210 probes a second, and counted
`hub_load` in 29 ms when idle. On 24 nodes, the stuck-parcel query over 1.61 billion parcels took 62 to 100 ms.

At 200,000 changes a second on three nodes, with two clocks 64 and 95 ms ahead, 62% of dashboards were refused although p99
lag was 31 ms. After synchronization, none were.

## Peers on the same change stream

Four shared cores, 2 million rows, 8 to 15 s, single runs on a busy machine, so only the order of magnitude counts.

| Peer | Changes/s | Lag p50 / p99 |
| --- | --- | --- |
| PostgreSQL 18, 4 connections | 10,000; 20,000; 40,000 | 12 / 45 ms; 11 / 36 ms; 16 / 165 ms |
| PostgreSQL 18, 8 connections | 20,000 | 17 / 89 ms |
| DuckDB 2.0, pipelined | 1,000; 10,000; 100,000 | 78 / 115 ms; 82 / 120 ms; 117 / 170 ms |
| DuckDB 2.0, pipelined and prepared | 1,000; 10,000 | 59 / 91 ms; 85 / 131 ms |

DuckDB met 50 ms at no rate. A batch is eight statements and a commit, each of 1 to 9 ms at 5,000 changes a second.

### With a warm-up of 30 s

One 8-core machine at b3dd131, with 2 million rows and 15 s per run. Steal was at most 2.7%. The published runs, in
`journal/decisions/benchmark-runs.md`, have a warm-up of 90 s, because Livemirror's lag was still falling here: at 174,000 changes a
second, p99 was 547, 170, 138 and 52 ms in successive intervals from 10 to 45 s. They ran on another machine, on which
the peers were also faster, so the warm-up's own effect was not isolated.

| System | Sources | Changes/s: p99 lag in ms |
| --- | --- | --- |
| Livemirror | 48 | 145,000: 49; 158,000: 47; 174,000: 132; 211,000: 70; 447,000: 121 |
| Livemirror | 12 | 286,000: 27; 336,000: 24; 364,000: 73 and 395,000: 146, both with a late generator; 547,000: 67 |
| PostgreSQL, 4 connections | 48 | 30,000: 70 |
| PostgreSQL, 8 connections | 48 | 30,000: 19; 39,000: 21; 45,000: 36; 53,000: 51; 94,000: 105 |
| PostgreSQL, 16 connections | 48 | 34,000: 26; 39,000: 102; 53,000: 90; 94,000: 298 |
| PostgreSQL, 12 connections | 12 | 39,000: 26; 45,000: 29; 53,000: 57; 94,000: 133 |
| DuckDB, 8 threads | 48 | 500: 128; 1,000: 88 |
| DuckDB, 2 threads | 48 | 1,000: 92 |
| DuckDB, 1 thread | 48 | 500: 69; 1,000: 86 |
| DuckDB, 1 thread | 12 | 500: 87 |

On 32 cores at 6dcc011, with 10 million rows and a warm-up of 4 s, no rate that was tried passed. DuckDB had 69 ms at
4,000 and 72 ms at 11,000. PostgreSQL had 140 ms at 84,000, 131 ms at 120,000 and 2,718 ms at 240,000.
