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

## What remains

- The horizon stops while a silent source catches up, so history grows for that time. Letting it advance would freeze the snapshot for good if the source keeps a constant lag.
- A `REPEATABLE READ` transaction waits for all sources, because its later statements are unknown.
