# H171: a snapshot was revoked for memory that it did not hold

**Found by** reading the fix of [E9](e9-unbudgeted-file-metadata.md), after `53200` in `tools/repro/stress/random_schema_load.py` and
`tools/repro/stress/many_tables_and_sources.py`. The text of those errors was not recorded, so this may not have been their cause.

**Symptom.** A query fails with "node N released the snapshot at T because old snapshots hold too much of its heap", although it is young, or
its end frees nothing.

**Causes and fixes.**

- A background job pins its whole source, so a backlog of flushes keeps thousands of replaced row groups. They counted toward the limit
  that revokes snapshots. They now count as reserved in `MetadataBudget`, which delays batches until the jobs end.
- While the watermark is constant, all queries have one timestamp, and overlapping ones share one hold. It kept its first pin, with every file
  replaced since, and each lease reported the hold's age. A hold now takes a new pin when its oldest lease ends, and a lease has its own age.
  A new pin succeeds only at or above the horizon, where each reader takes a new one anyway, so no answer changes. A full disk revoked young queries in the same way.

**Rejected.** Not counting the jobs' row groups: they would have no bound. Counting them as used instead of reserved: a slow job could close a replica.
Resetting the hold's age with its pin: an old cursor would look new after an older one closed.

**Tests.** `OverlappingLeasesTest`, `ManyTablesMemoryTest.replacedFilesThatOnlyAJobKeepsRevokeNoSnapshot` and
`MetadataBudgetTest.replacedFilesThatAJobKeepsDelayBatchesUntilItEnds`.

**Cost.** One more pass over a source's replaced row groups in each maintenance round, and one pin per source when the oldest of several leases at a timestamp ends.
Near the limit, senders wait earlier.
