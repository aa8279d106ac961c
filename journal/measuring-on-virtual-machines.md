# Measuring on shared virtual machines

The results are in `docs/benchmarks-scenarios.md` and `docs/benchmarks-cluster.md`. These are the wrong turns on the way.

| Symptom | First guess | Finding |
| --- | --- | --- |
| Lag p99 rose from 20 to 200 ms for minutes at a time | Rewrites | It followed CPU steal. Idle-priority spin loops cut steal to 1% on one machine, but raised median lag from about 7 to 11 ms. With network tunnels they raised it to 120 ms at 1.5 M changes/s on 6 nodes, so they were dropped and those runs were stopped. Two finished runs used them: `rewrite-race` at 250,000/s had p99 53 ms, and `large-transaction` had a 2.0 s delay. An earlier `rewrite-race` at 150,000/s without them had a minute at 1,044 ms, with 49% steal. |
| Analyst p99 grew with the run's length, to 3.6 s | A slow first query on each connection | The client woke about 1% late from a long timed wait. Waiting in halves against the wall clock brought it to 0.1 s. Runs at acc81f5 and earlier overstate analyst latency. |
| Two thirds of dashboards were refused at a lag of 25 ms | A regression in the lag bound | Two gateways' clocks were 64 and 95 ms ahead. Synchronizing them during a run ended the refusals. |
| A run with an injected torn transaction passed | | With `--no-queries`, no client read the delayed deletes. The injection now also delays a counter that the probes sum. |
| The 3.2-billion-row run measured no lag | | Its start time assumed the preload rate of a 400-million-row run, 12.5 M rows/s. It reached 7.6 M. |
| A transaction of 40 million changes delayed visibility by 35.0 s in three runs at b3dd131 | | With `--duration 50s`, the probes end 35 s after it, so that is a lower bound and the criterion of 40 s cannot fail. With 74 s, the delays were 41, 50 and over 59 s. Of the three short runs, with 0.1, 12 and 26% steal, the first failed on its rewrite backlog and the last on lag. None exceeded 0.87 GiB or had a wrong answer. |
| One `bench` run failed to start, because port 31004 was in use | | That machine's ephemeral ports were 16384 to 32767, which overlaps the ports that `bench` chooses, 12000 to 31999. `--base-port` avoids it. |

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
`docs/benchmarks-interfaces.md`, have a warm-up of 90 s, because Livemirror's lag was still falling here: at 174,000 changes a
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
