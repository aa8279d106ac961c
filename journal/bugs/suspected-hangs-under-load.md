# Runs of five suspected failures under load

A review of the journal [listed them](../suspected-in-0.5.0.md). Each row is one run on three cores of a busy machine, which the clients shared. No run had a wrong answer or stopped a node.

## A small node collapses

`bench --nodes 1 --sources 8 --rows 25000000 --memory 1g`. Memory stayed below 960 MiB.

| `--rate`, `--analyst-rate` | Event | Result |
| --- | --- | --- |
| 45,000, 0.1 | `overload` | The node kept up. Dashboards took 6 ms at the end. |
| 90,000, 0.1 | `overload` | The same, and dashboards were back at 8 ms within 10 s. Later, p99 lag rose to about 500 ms for 30 s, unexplained. |
| 100,000, 0.5 | `overload` | Lag reached 20 s. Its median was 55 ms again a minute after the event. |
| 100,000, 0.5 | 12 busy loops for 30 s | Probes timed out meanwhile. The median lag was 23 ms afterwards. |

So ingest recovers. **Queries are not cleared.** In the last two runs, from the cold start to the end, dashboards took about a second and nearly no scan completed. In a thread dump, queries waited for slots and permits,
and not for the heap. Scans that time out may never fill the aggregate cache, which would keep the overload alive. A lower rate after such a start was not run.

## The others

| Suspicion | Run | Result |
| --- | --- | --- |
| Rewrites fall behind 600 cursors. | `bench --nodes 1 --sources 4 --rows 3000000 --rate 100000 --memory 2g --scenario open-cursors`, for 140 s | No backlog, at 72 rewrites a minute. But cursor 281 was refused with `53200`, so 600 were not run. |
| Garbage is deleted late. | The store's size every 10 s, in all runs above | It rose with the rows, and fell by at most 3% when ingest ended. It was not compared with the manifests. By reading, the delay is bounded by the spacing of passes, which the manual now states. |
| A load makes DDL a deadlock's victim. | Six times `REINDEX` of a TOAST table and `ALTER TABLE` in one transaction, during loads | All succeeded within 1.1 s. By reading, the load's wait of 250 ms can still cover the moment at which the DDL checks for a deadlock. |
| Memory exceeds its limit. | A full pool on a `2g` node, 12 busy loops and seven large statements, sampled 33,000 times | The peak was 1,757 MiB. The statements failed or timed out before the heap grew, so this does not test that growth. |
