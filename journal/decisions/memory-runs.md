# Runs that check the memory fixes of 0.4.0

Each row is one run, with all nodes on one 32-core virtual machine that other tests kept at a load average of about 90 to 200. Times and lag therefore say little.
**No run had a wrong answer.**

## Stress test

`tools/repro/stress/random_schema_load.py --seed SEED --seconds 1800`, on `1g` nodes. An earlier build had failed with both seeds after about 20 minutes: once it did
not catch up, and once a query got `53200`. Neither failure repeated, so [H171](../bugs/h171-short-queries-lose-their-snapshot.md) and [H172](../bugs/h172-one-flush-per-row.md) are only their likely causes.

| Seed | Build | Cores | Result | Rounds | Longest catch-up | Peak memory |
| --- | --- | --- | --- | --- | --- | --- |
| 2801 | ea91e15d | 4, shared | Passes | 19 | 240 s | 705 MiB |
| 2802 | The changes of 30033225 | 4, shared | Passes | 20 | 121 s | 705 MiB |
| 2801 | The changes of ea8d03a9 | 32, shared | Passes | 27 | 20 s | 744 MiB |
| 2802 | The same | 32, shared | Passes | 28 | 36 s | 762 MiB |

`many_tables_and_sources.py --sources 48 --tables 2000 --columns 100 --memory 4g`, which had failed with `53200`, read every value with the changes of 30033225.

## Group E

| Build | `tools/repro/run --jobs 1 E` |
| --- | --- |
| 28927d17, on the stress test's four cores | 12 of 14 pass. `wide_tables_exhaust_heap.py` saved 7 to 10 of 10 transactions in its time, and `tables_above_metadata_budget.py` had a statement timeout. |
| The changes of ea8d03a9 | 13 of 15 pass. In the scripts of E7 and E9, a node's HTTP port refused connections for 90 s after a start; in E7 that was the first start, without data. The logs were not kept, and the cause is unknown. Both passed when repeated to capture the logs, as did 23 further starts of three nodes. |

The same symptom recurred during the work on 0.5.0, at a load average of 340 on 32 cores, and that time the logs were kept. Each node was still starting, with 10 to 30 s for each
phase, and one accepted SQL after 64 s. Nothing hung, so a lack of CPU time explains that case, and probably the two above.

## Clusters that 0.3.0 ran out of memory

Each script first checks that 0.3.0 fails, and then starts this release on its data and reads the rows. All pass.

| Bug | Script |
| --- | --- |
| E1 | `storage/hot_rows_during_source_outage.py --upgrade` |
| E2 | `stress/many_tables_and_sources.py --upgrade --tables 1200 --sources 3`. 0.3.0 failed before it had confirmed a transaction. |
| E3, E4, E6 | `stress/upgrade_after_large_catalog.py --case` with `many_statements`, `large_transaction` and `large_catalog` |

## The long scan, hot rows and the rewrite race

`livemirror bench --scenario NAME`. The scan had 48 sources and nodes of `4g`, and the others 12 and `2g`. **No run met all of the benchmark's criteria.**

| Scenario | Build | Rate; rows; minutes | Checked answers | Result |
| --- | --- | --- | --- | --- |
| `long-scan` | ea91e15d | 300,000; 10 M; 40 | 606,525 | The scan returned its snapshot after 2,400 s. Memory stayed at 3.12 to 3.22 GiB. Fails on lag, with a p99 of 156 ms, and on refused dashboards. |
| `hot-rows` | 4a009387 | 500,000; 2 M; 3 | 52,506 | Last minute over second: dashboard latency 0.76, memory 1.02, disk 1.03. Lag p99 28 ms. Fails because the rewrite backlog grew from 64,319 to 130,547 rows. |
| `hot-rows` | ea8d03a9 | 500,000; 10 M; 6 | 26,736 | Fell behind from the first seconds, with log writes stalled for 40% of the time, and never caught up. Memory stayed under 1.71 GiB, and disk grew to 15 GiB. |
| `hot-rows` | ea8d03a9 | 100,000; 5 M; 5 | 92,784 | Ratios 0.93, 1.03 and 1.02, and no backlog. Fails on lag, with a p99 of 62 ms, and on refused dashboards. |
| `rewrite-race` | 30033225 | 30,000; 0.5 M; 3 | 22,754 | Overloaded on the stress test's four cores, with 15,699 errors. |
| `rewrite-race` | ea8d03a9 | 150,000; 1 M; 3 | 51,411 | 463 rewrites a minute. Fails on lag, with a p99 of 253 ms, on the generator's delay and on refused dashboards. |

Only the two overloaded runs had errors after their warm-up. The kinds that they printed were the probes' statement timeout, and `08006` for an analyst's scan.
An earlier run's 229 errors were not identified.
