# H20, H7: DDL of one column refused the whole table's earlier snapshots

Found by an independent test of clients. Scripts: `tools/repro/clients/added_column_fails_held_snapshot.py` and
`tools/repro/postgres/forced_finish_refused_after_ddl.py`.

**How it showed.** With one `ADD COLUMN` per second on a shard, 11 of 60 Trino queries failed with `55000`, although none read the column (H20).
If a server was lost while its stream was behind such DDL, `FINISH FORCE` was refused for good (H7). Release 0.3.0 had neither bug.

**Cause.** [B5](b5-ddl-position.md) raises one limit per table and source, `validFromMicros`, for any DDL. It does not say whether rows have changed.

**Fix.** DDL that keeps the rows raises a `DefinitionValidity` instead. It limits the scans of the changed columns, the scans of all columns if the
list has changed, and every scan after a rename of the table. A further shard that adds a column without a default limits nothing once the mirror has followed it. The
table is still provisional for a failover. `FINISH` removes such limits if the source ends before them, since a finished source is a shard that never migrates.

**Rejected.** Exempting the snapshots that precede the DDL's interval would still fail a Trino query that takes its snapshot inside it. Letting
`FINISH FORCE` ignore every limit would keep a torn state for good, such as a partition that is gone while its copy to an archive is missing.

**Left.** `FINISH FORCE` is still refused if the mirror has removed or updated rows for DDL that the stream has not reached. Rows that were
deleted in the background cannot be restored. Below feature level 2, the limit covers the whole table.

**Test.** `OnlineChangeSnapshotTest`.

**Cost.** One catalog entry per source and altered column. A query on such a table checks its columns once per source.
