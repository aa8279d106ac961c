# Late and silent sources

## Problem

The snapshot was the lowest watermark of all sources. With four PostgreSQL shards, a commit of a million rows on one made every answer stale for 4.4 to 6.1 s, and
`WHERE _source = 's1'` was refused while `s4` was down. The horizon stopped too, so at the target's rate the other sources would retain about 2.6 TB an hour (an estimate).

## Which sources a query waits for

| Option | Result |
| --- | --- |
| The lowest watermark of the sources that the plan reads | Timestamps decrease on a healthy connection that alternates between shards. Waiting for the previous one instead costs up to one heartbeat interval per lookup. |
| **The same, lowered to the unread sources that are at most 100 ms old** | A healthy cluster has one snapshot, as before. A connection waits only after a source has rejoined. |

A late source is read at its own watermark, under a lease of its own. The connection remembers each source's timestamp, and refuses a later query that would go back.
Reading each source at its remembered timestamp instead would silently mix times in a query that did not ask for that.

## Discarding history during a silence

A query without `max_staleness` must still get the snapshot at the silent source's watermark, so that one is kept, and everything between it and the present is discarded.

| Where the kept snapshot is recorded | Result |
| --- | --- |
| A lease that nodes pass on | It needs no new format. A full restart loses it, and then every query of all sources fails. A dead node's copy would keep that node in the catalog for good. |
| **The catalog, from which each node derives a lease that it does not pass on** | It survives restarts. A node adopts a peer's horizon only if it has that peer's catalog. During an outage of the object store nothing new is discarded, but no checkpoint is written then either. |

A source becomes silent only while another follows the clock and has applied 20,000 changes. Logs with past timestamps, which are loaded one after another, would otherwise never meet again.

None of the rejected options was built; they were rejected by these arguments.

## Measurement

A scaled-down run on three shared cores: three nodes of `1g`, three sources of 50,000 rows and 5,000 updates a second each, one of them silent, and ten queries a second
with `max_staleness = '500ms'` and `max_late_sources = 1`. No query was refused, and dead rows (about 45,000), history (under 1 MiB) and objects (13 MB) stayed flat.

The node's own directory still grew by 80 MB a minute. The silent source's last heartbeats kept every later log segment, until those were a sixteenth of the budget.
They are now truncated once the others have filled one segment. In a second run with 10 minutes of silence, that directory had 129 MB after 2 minutes and 132 MB at the end.
None of its 5,900 queries was refused. The p99 lag was 140 ms in the first 30 s of the silence, when the source was not yet late, and 8 to 16 ms in each later 30 s.

## Refusals while sources catch up

On 24 machines, six sources were silent at once. For 10 s of their recovery, queries without any limit failed with `55000`, which 0.6.0 had answered at the old snapshot.
The simulator showed four ways to lose the kept snapshot. The run's logs fit the first. Each has a case in `SilentSourceTest` that failed before its fix.

| Cause | Fix |
| --- | --- |
| A query took the newest kept snapshot that its sources had reached. That could be another source's, which was released when that source caught up. The older one was then below the gateway's floor. | It takes the oldest snapshot of its own sources. |
| The ninth silent source was listed without a snapshot, and had none once the others had caught up. | It is not listed. Sharing an older snapshot would let a query that does not read the first eight go back. |
| A source resumed within the horizon's grace period after it was listed. Queries followed it, and then the horizon jumped to a value computed without it. | Such values are discarded. A node without a report of the source no longer assumes that it is still silent. |
| A node that lacked memory or disk revoked the oldest snapshot, which is always the kept one, for the rest of the silence. | It closes the pins and keeps the lease, so a query reopens the checkpoint. |

`LateSourceQueryTest` found nothing on real processes: 20 forms of query (`OR`, views, outer and lateral joins, subqueries, recursion, cached aggregates) during a silence and
its backlog, and DDL, a new source and a full restart beside the kept snapshot.

## What remains

- Until the report of a resumed source has reached every node, one can still move the horizon past a watermark that a gateway has just read. Queries of that source with others then wait, and fail after 3 s, until it has reached the horizon. In the simulator the gap was 22 ms; it is the whole silence if the source resumes within that delay of the horizon's first jump.
- After `WHERE _source = 'a'`, a query of all sources without a limit reads `a` at the older, common snapshot. Refusing it would stop every pooled connection during an outage.
- The horizon stops while a silent source catches up, so history grows for that time. Letting it advance would freeze the snapshot for good if the source keeps a constant lag.
- A `REPEATABLE READ` transaction waits for all sources, because its later statements are unknown.
