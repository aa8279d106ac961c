# H190: a mirrored table read as empty once it was attached as a partition

Found by an independent test of the PostgreSQL connector. Script: `tools/repro/postgres/attached_table_reads_empty.py`.

**Cause.** Partition rotation leaves a table alone for a moment, so the connector removes the mirrored table when it is attached, or dropped
after a detach. If a view, a grant or another shard kept the table, the source only left it, and nothing refused a scan.

**Fix.** A table that cannot be removed keeps a binding with a problem, like any unpublished table. The last shard still removes it.

**Rejected.** Marking the source as awaited refuses scans without an error in `system.sources`, but names the wrong cause.

**Test.** The two `NameMatchingTest.attachedTable` methods. **Cost.** While shards differ in a rotation, the leftover table fails and
`system.sources` reports it. With a view or a grant on it, that lasts until it is dropped or reloaded.
