# A named snapshot is a held checkpoint of each source

Settlement needs the state of all shards at midnight, for months. A lease ends with its gateway's process, and a pin keeps memory.

| Option | Assessment |
| --- | --- |
| Copy the rows to writable tables | It doubles the data at each midnight, and the pin must last as long as the copy. |
| The session takes a lease, and chooses checkpoints as a backup does | `AT` would depend on one process being alive at midnight. A backup also stops the horizon of all sources, and chooses its own timestamp. |
| **Every node leases each pending snapshot of the catalog** | No coordinator and no new message: each step is a put-if-absent, and a source's leader holds its checkpoint. This is the only one that was built. |

A fragment carries the negated id of the snapshot where it has a lease's, so the wire format is unchanged. Any node can open the checkpoint, which keeps a dropped source readable.

## Traps

- An idle source writes no checkpoint, so no manifest has the timestamp. Its newest checkpoint is used, if the log shows only heartbeats since.
- The catalog at completion can be 10 s late, and so follow the first statements of a nightly job. The definitions are stored when the watermarks reach the timestamp.
- A snapshot's views under the current grants would show a reader what `CREATE OR REPLACE VIEW` has hidden since. Only superusers can read those.
- A backup's catalog can list a snapshot whose checkpoints are after the backup's cut. A restore marks it as failed.
- `retained_bytes` should be what only the snapshot keeps, but listings have no object sizes. It is the whole size.

`tools/repro/storage/named_snapshot_history.py` compares snapshots with a model after kills of one and all nodes, a pause and a silent source around the timestamp.

## Subscriptions

`SUBSCRIBE` repeats its query on the session's thread and compares the results. Incremental operators would cover few queries, and the aggregate cache already makes those cost what has changed.
Three things in the session assumed that statements end: `now()` was the transaction's, a reply of 100,000 rows lowered the thread's priority for good, and replaced table files were kept until the commit.
`FETCH n` waits for all n rows, because drivers take fewer for the end of the result.

## Development figures

Three `2g` nodes on four shared cores, with `generate --sources 6 --rows 10000000 --rate 20000`; one run each.

| Operation | Time |
| --- | --- |
| `CREATE SNAPSHOT` | 9.0 s, waiting for the checkpoints |
| Summing its 5 million parcels: first, second and third query; the newest state | 379, 81 and 34 ms; 79 ms |
| From an instant until one subscriber at 20 ms has a snapshot after it: median; p99 | 26 ms; 45 ms |
| `VACUUM FULL parcel` | 27 s |
| Reading 32,000 entries of the query history; its writer's CPU time per entry | 140 ms; 1.5 µs |

## The subscriber's tail

`bench --scenario workspace --rate 1800000 --duration 60s --memory 16g` on 32 cores, one run each. No answer was wrong, and p99 lag was 36 ms in both.

| Commit | Subscriber p50; p99 (ms) | Dashboard p99 (ms) | `CREATE TABLE AS` (s) | Host wait (s) |
| --- | --- | --- | --- | --- |
| With the writers' own threads | 45; 231 | 180 | 21 to 23 | 2 |
| d18c283a, with the writers in the background pool, under JFR | 46; 288 | 222 | 34, 37 | 19 |

Slow states came only while a copy ran, and the dashboards of all three gateways were slow with them, whereas the probes were not. No allocation stalled.

**Wrong guesses:** that commits invalidate plans, which would put them in the admission class of scans; and that the writers' threads take the idle cores by which the foreground pool is throttled.

The profile's waits of over 25 ms showed a priority inversion. In 58 s, queries waited 135 s for the locks of cached partials, and holders of those locks waited 88 s for a slot.
A holder now keeps its slot for 20 ms of CPU time, and takes one at once after a blocking call. **That change was not timed at full size before it was merged.**
Not addressed: the copying gateway collected garbage 302 times against 132, and had 18 safepoints of 15 to 100 ms, which alone are close to 1% of the time.
