# H9: a short-lived staging table made an unaltered table refuse snapshots

An independent test of the PostgreSQL connector created and dropped a copy of a table while another shard was down, and queries on the original failed
(tools/repro/postgres/staging_table_blocks_unaltered_table.py).

**Cause.** Each table whose columns the vanished relation had counted as its possible parent.

**Fix.** Only a partitioned table counts, or one whose `relhassubclass` is set or can have been reset since. It costs one catalog query per vanished relation.

**Test.** `DdlPositionTest.shortLivedCopyOfATableRefusesNoneOfItsSnapshots`.
