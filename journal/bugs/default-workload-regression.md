# The default workload became slower than in 0.2.0

## Problem

At 3.5 M changes/s on one machine, dcee52ac took 4.11 CPU seconds per million changes against 3.72 at 66596d9, and a dashboard
12.3 ms against 8.8.

## Method

Three nodes on 8 cores of a busy machine gave nothing usable: their compilers alone filled the cores. Instead, one node of each
version ran at the same time on the same 8 cores, each with half of a full-scale node's queries: `bench --servers ... --rate 583000
--rows 8330000 --sources 8`. Figures are async-profiler samples of 1 ms over 20 s, after 50 s, from one pair of runs each.

## Findings

Query threads had 17,258 samples against 12,048, replay 8,981 against 7,653, and storage jobs 3,324 against 2,828.

| Cause | Change | Effect |
| --- | --- | --- |
| Deletion chains ended at the horizon, 0.5 s back, and a refresh needs 0.85 s. It read the chains, found too few rows, and then sorted and mapped the table's log. | Chains follow the retention that cached aggregates request, for up to 1 s more. Listing them has no call per entry. | Corrections fell from 10,023 to 7,338 samples. 0.2.0 had 6,048 and 5,642 in those pairs. |
| The table's log was read with a call per entry | A call per chunk | Its loop fell from 871 to 447 samples |
| A dashboard spent its first 2 ms on one thread | Helpers start at once if its last run had 100,000 changes | Not measured by itself |
| Each scrape removed and registered all meters, which is quadratic | Meters stay registered | It was 6% of the allocated bytes |

Replay's extra time is spread over the buffer pool's slots in index lookups (about 4% of replay), the table's deletion log, and
the byte counts that bound a slice. It was not changed.

## The optimizing compiler

C2 used 0.7 to 1.0 cores during the measurement, and before that lag was hundreds of milliseconds. Single methods, such as
`RowGroupScanner.scanVisibleRows`, took a second to compile, because they inlined kernels that each process a whole block.

| Options | C2's CPU time in a run, default / with them (s) | Other effect |
| --- | --- | --- |
| `FreqInlineSize=100 InlineSmallCode=1200`, **kept** | 71 / 30 and 60 / 30 | After 110 s, 3.64 CPU s per million in both. The query suite at scale 1 took 1.04 and 1.03 times DuckDB's time. |
| `FreqInlineSize=70 InlineSmallCode=800 MaxInlineLevel=9` | 80 / 30 | Replay had 15% more samples |
| `-UseOnStackReplacement LoopOptsCount=12 -LoopUnswitching` | 67 / 65 | |
| The first row with `+UseTransparentHugePages -ZProactive` | 34 / 33, against the first row | 1% less CPU, which is noise |

## Wrong guesses

- **Dashboards that group by text run as a stage.** Their plans have an exchange, but the gateway finishes them without it.
- **The log stalls more because deletions or uploads come in larger bursts.** In a block trace of both versions, the largest 50 ms
  had 14 MiB of uploads in each, and 29 and 27 MiB of discards.

## Result

`bench --rate 3500000 --rows 50000000 --warm-up 25s --duration 20s` on 32 cores. Each row is one run of 66596d9 / one of the newer
commit, on a machine of its own.

| Newer commit | Lag p99 (ms) | CPU s per million | Dashboard p50 (ms) | Analyst p50 (ms) | Analyst p99 (ms) |
| --- | --- | --- | --- | --- | --- |
| 4530d612 | 15.9 / 18.3 | 3.45 / 3.62 | 8.0 / 8.9 | 38 / 47 | 78 / 199 |
| d972f6f3 | 17.9 / 22.7 | 3.35 / 3.79 | 7.9 / 9.3 | 40 / 51 | 130 / 119 |
| 226e1374, medians of three alternating runs | 22.8 / 18.9 | 3.38 / 3.76 | 8.0 / 9.2 | 40 / 48 | 89 / 115 |

**The gap in lag is closed and that in latency is smaller, but CPU per change is still 11% higher.** It was 5% in the first row. The commits
after that were not measured separately. In the second row, queries used 3.60 cores against 2.95, replay 4.37 against 3.86, and storage jobs
1.24 against 0.73. The log's stalls came from [deleting its segments](../decisions/paced-deletion.md#surplus-log-segments).

With 200 sources, 4530d612 failed with a lag of 34 / 106 ms on 20.3 of 24 cores. Four times as many batches took replay to 7.0 cores,
and the log threads and the ingest threads to 2.1 each.
