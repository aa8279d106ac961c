# Shared and stored aggregates

All figures are single development runs on 4 cores of a busy machine, which also ran the generator. None had a wrong answer.

## CPU time

Dashboards cost 1.1 µs per change. `bench --nodes 1 --sources 3 --rows 12500000 --rate 219000 --memory 4g --analyst-rate 0.001` has a source's size and rate at 3.5 million changes a second.
Two thirds of the corrections' time went to reading and filtering deleted rows: about 26 values per deleted parcel, of 7 columns. Replay's samples show how much the machine varied.

| Changes so far | Samples in corrections | In replay | Ratio |
| --- | --- | --- | --- |
| None | 1,402 | 996 | 1.41 |
| One log of deleted values for all queries | 1,408 | 1,112 | 1.27 |
| Families | 1,090 | 1,113 | 0.98 |
| Sparse gathers without header objects, with overlapped misses | 922 | 878 | 1.05 |

**The guess was a gain of four times, and it is about a quarter.** The query threads' total, with the profiler running, did not fall: 0.26 cores before, and 0.30 after. The log reads a value once, but in intervals of 50 ms instead of 850,
so nearly each value is alone in its block and cost 150 ns. The last row's own gain is within the noise. The log stays because it replaces three ways to find deleted rows and a cache of records,
and makes a cold row one disk read. Queries with different time bounds form no family. Values are still half of the time; address tables like replay's are the next step.

## Restarts, moves and failovers

| Option | Decision |
| --- | --- |
| A local file, written periodically | Not built. A later checkpoint lacks the deletions since it, a recovery can discard transactions that it counts, and a new replica has none. |
| Partials per data file | Not built: see [aggregates-by-row-id.md](aggregates-by-row-id.md) |
| An optional object of each checkpoint, at exactly its cut | Built. It took 1.8 MB for the 40 dashboards over 90 million rows, or 2.4 bytes per change. |

Row copies must survive too, or the first corrections read most of the columns. A page's checksum now depends on the data file's, so a file of another history fails it.

## Cold first runs

These runs had one source of 90 million rows, 73,000 changes a second and an evicted page cache.

| Build | Dashboards |
| --- | --- |
| First, `1g` | Deadlock. A thread gave up its slot to read spilled deletions while it held a monitor, and the slots' holders waited for that. |
| Waiters give up their slots, `1g` | Never caught up. Each query read the deletions since its slow scan by itself, because their values did not fit in memory. |
| One thread applies each 500 ms to all queries, `1536m` | Half never caught up |
| It keeps its slot, and the newest rows have their own partial | The same, so the guess that scheduling was the cause was wrong or incomplete |
| A late refresh never undoes corrections | All answered after 45 s, then p99 31 ms. A checkpoint's slow save had moved each partial back to its cut. |

In the last run, a restart took 13 s until lag was under 50 ms, and 22 s until every dashboard had answered. One thread read the deleted rows of those seconds. With 6 or more slots, several now do; that was not measured by itself.

With `--workload large --payload-length 0 --rows 60000000`, lag recovered 23 s after a restart and the dashboards 5 s later. That run read 0.67 pages per change, including the restart and the analysts' scans.
With three nodes and 31 million parcels, every dashboard answered within 2 s of the leader's kill, because the follower had adopted the stored aggregates.

With `--rows 80000000`, half of the dashboards still timed out after 120 s, at 1.17 pages per change. Refreshes of missed runs, and newer runs of a family, could overtake a slow run, which then undid their work. With both
waiting for it, all answered after about 80 s, with a p99 of 54 to 118 ms. That is one run each, and **still far too slow**. Half of the reads then came from the last 2 s of each catch-up, which queries do not share.
Sharing those too took about 90 s, and was not kept.
