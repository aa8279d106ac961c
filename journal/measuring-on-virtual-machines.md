# Measuring on shared virtual machines

The results are in `docs/benchmarks-scenarios.md` and `docs/benchmarks-cluster.md`. These are the wrong turns on the way.

| Symptom | First guess | Finding |
| --- | --- | --- |
| Lag p99 rose from 20 to 200 ms for minutes at a time | Rewrites | It followed CPU steal. Idle-priority spin loops cut steal to 1% on one machine, but raised median lag from about 7 to 11 ms. With network tunnels they raised it to 120 ms at 1.5 M changes/s on 6 nodes, so they were dropped and those runs were stopped. Two finished runs used them: `rewrite-race` at 250,000/s had p99 53 ms, and `large-transaction` had a 2.0 s delay. An earlier `rewrite-race` at 150,000/s without them had a minute at 1,044 ms, with 49% steal. |
| Analyst p99 grew with the run's length, to 3.6 s | A slow first query on each connection | The client woke about 1% late from a long timed wait. Waiting in halves against the wall clock brought it to 0.1 s. Runs at acc81f5 and earlier overstate analyst latency. |
| Two thirds of dashboards were refused at a lag of 25 ms | A regression in the lag bound | Two gateways' clocks were 64 and 95 ms ahead. Synchronizing them during a run ended the refusals. |
| A run with an injected torn transaction passed | | With `--no-queries`, no client read the delayed deletes. The injection now also delays a counter that the probes sum. |
| The 3.2-billion-row run measured no lag | | Its start time assumed the preload rate of a 400-million-row run, 12.5 M rows/s. It reached 7.6 M. |

## Peers on the same change stream

Four shared cores, 2 million rows, 8 to 15 s, single runs on a busy machine, so only the order of magnitude counts.

| Peer | Changes/s | Lag p50 / p99 |
| --- | --- | --- |
| PostgreSQL 18, 4 connections | 10,000; 20,000; 40,000 | 12 / 45 ms; 11 / 36 ms; 16 / 165 ms |
| PostgreSQL 18, 8 connections | 20,000 | 17 / 89 ms |
| DuckDB 2.0, pipelined | 1,000; 10,000; 100,000 | 78 / 115 ms; 82 / 120 ms; 117 / 170 ms |
| DuckDB 2.0, pipelined and prepared | 1,000; 10,000 | 59 / 91 ms; 85 / 131 ms |

DuckDB met 50 ms at no rate. A batch is eight statements and a commit, each of 1 to 9 ms at 5,000 changes a second.
