# The failures that were suspected in 0.5.0

A review of the journal listed these, which had been seen once or only read. "Open" means neither fixed nor refuted. The runs below had four
cores of a busy machine, which cannot settle the rows that need a high rate.

| Kind | Suspicion | State |
| --- | --- | --- |
| Wrong | A fixed function makes stored aggregates wrong. | [Fixed](bugs/stored-aggregates-of-another-build.md) |
| Wrong | MySQL's unsafe sync settings, its skipped restore check, and tables with the names of work tables | [Fixed](bugs/mysql-restarts-and-work-tables.md) |
| Leak | `excluded_tables` does not follow a rename; a swap keeps grants. | Fixed: [rename](bugs/access27-excluded-table-is-renamed.md), [swap](bugs/access28-unmirrored-table-gets-grants.md) |
| Wrong | A view reads a renamed table until its successor is published. | Open, [by reading](bugs/h119-table-replaced-in-two-commits.md). A view in PostgreSQL follows the rename too. |
| Wrong | Put-backs that deviate from the procedure | The procedure and a late node pass the runs below. An empty node that starts first, a kill inside a put, and a sender of 0.4.0 were not run. |
| Wrong | `source load` and defaults during an upgrade from before 0.5.0 | Open. The changelog has their steps. |
| Leak | `VACUUM FULL` left fragments of text. | [Fixed in 0.5.0](bugs/small-table-file-keeps-symbols.md). [200 rounds](seeded-runs-after-0.5.0.md) on each kind of store left none. |
| Crash | The heap's budgets exceed the heap. | [Partly fixed](bugs/hang15-caches-of-files-fill-the-heap.md): the caches of files now shrink. The other bounds still do not fit together. Three rounds of seed 5001 pass below. |
| Crash | A replica that was down reserves no metadata. | [Fixed for a connector's follower](bugs/hang14-connector-fills-a-followers-heap.md). One that was down can still close on its return, while its node runs and the other replica serves. |
| Hang | A starting node lists every catalog version. | [Fixed for S3](bugs/start-lists-every-catalog-version.md) |
| Hang | Dashboards slow down while a source is silent. | [Two scans of whole deletion chains](bugs/hang3-duplicate-key-check.md) are fixed. [Three runs of `source-down`](cost-of-fixes-after-0.5.0.md#a-silent-source) at 1.8 million changes a second passed, as did three of 0.5.0. |
| Hang | A node stays unready after a power loss, or on saturated cores (D13). | [Two causes are fixed](bugs/hang20-restarted-node-stays-unready.md). It still does while a sender stays at the cluster's capacity. |
| Hang | A small node collapses under load. | [Ingest recovered in four runs](bugs/suspected-hangs-under-load.md). Open for queries: in two, scans timed out from the cold start to the end. |
| Hang | Rewrites fall behind 600 cursors. | Open. There was no backlog with about 280, which was a `2g` node's limit. |
| Hang | Ingest stops in a rolling restart. | Not seen in [six runs on one machine](cost-of-fixes-after-0.5.0.md#a-rolling-restart), at half the rate that showed it. |
| Hang | A billion rows | Open, not run |
| Promise | DDL on a writable table makes every connector reconcile. | It does, and the delay is bounded. With one source of 1,000 tables and 2.5 such statements a second, p99 lag was 47 and 69 ms in two runs of 8 s on three cores, against 15 and 16 ms beside inserts. |
| Promise | Plain queries fail with `55000` or `40001` while all nodes are up. | Not reproduced in the run below, after [the earlier fix](bugs/stale-view-fails-a-query.md). A high rate was not run. |
| Other | A node that missed 512 starts | It waits for `admin adopt-store`, as the manual says. |
| Other | Late deletion of garbage; a load as a deadlock's cause; memory above its limit | Not reproduced in one small run each, [which does not refute them](bugs/suspected-hangs-under-load.md). |
| Other | A corrected clock | Open, not run |

## Runs

| Run | Commit | Result |
| --- | --- | --- |
| `operator/random_put_backs.py`, seeds 7101 to 7104, each on a directory and on S3 | 2d153e0c | All eight passed, in 5 to 9 minutes each. [Six more seeds](seeded-runs-after-0.5.0.md) passed later. |
| The promise check with `recover_lost_nodes`, `recover_lost_disks` and `put_back_store_copy`, at `--rate 8000 --query-rate-factor 0.3 --seed 7101` | 8e51f1a9 | No violation in 5,414 answers, 89,064 acknowledgements and 6,751 errors. Two checks failed: p99 lag was 333 ms, and the coverage lacked the two queries that only `alter_table` sends. |
| The same, earlier, beside a test suite and another cluster on those cores | 8e51f1a9 | The initial load exceeded its 90 s, so no procedure ran. It took 71 s in the run above. |
| `stress/many_roles_history.py --seed 7101`: 600 roles on three `2g` nodes for 10 minutes | 8e51f1a9 | **Failed**, because of [HANG12](bugs/hang12-many-roles-overload-admission.md). 180 statements gave right answers, and 490 reached their timeout of 600 s. No node stopped, and all were fresh afterwards. That is very few for 90,000 rows; the load average was about 100, and no thread dump was taken. |
| The same with `--seconds 180`, on 32 idle cores | 4f294570 | Passed: 11,261 right answers and no error. The slowest statement took 273 s, so it outlasted the load. It may have been starved, and could then time out in a 10-minute run. |
| The same for 10 minutes, on five busy cores | bbd8e680 | Passed: 7,470 right answers and no error. The mean statement took about 50 s, and the slowest 327 s, which was not examined. |
| `log/plain_queries_beside_pauses.py`: a source is 20 s behind, and the nodes are paused 12 times for 4 s | e7b3568f | Passed: 16,818 right answers and no error |
| `stress/random_schema_load.py --seed 5001`, which had time for rounds 0 and 1, and then its largest of the first six, with `--first-round 3 --seconds 20` | e7b3568f | Both passed, within 719 of 1,024 MiB. Round 3 needed 269 s of its 300 to catch up after its outage, at a load average of 190, with its sources finishing one by one. |
| `bench --scenario source-down --rate 20000 --rows 500000 --sources 6 --memory 2g --duration 100s --warm-up 10s --no-pinning`, on five cores | e7b3568f | **Failed, unexplained.** The median probe took 2 s from the start to the end, also before the silence. No answer was wrong. The load average was about 130, and the log stalled 39% of the time. |
| The same, before the fix of HANG12 | 389b6afc | Failed too, with the same start, but the median probe fell to 4 ms during the silence and stayed there. The load average fell to 62, and the log stalled 5% of the time. On an idle machine, [probes take as long as in 0.5.0](cost-of-fixes-after-0.5.0.md#a-silent-source). |
