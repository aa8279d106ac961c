# B1: rows of a re-created partition were lost

An independent test of the PostgreSQL connector dropped a range partition, created it again within 40 ms and inserted rows. The mirror
never had them (tools/repro/postgres/partition_recreated_loses_rows.py, 8 of 8 runs).

**Cause.** `RemovedRange.hasSuccessor` came from the reading's snapshot, and its `lsn` from a moment later. Rows of a successor that
committed in between were skipped as the old partition's, and later readings kept the old flag.

**Fix.** Every reading sets the flag if a new partition intersects the range. The stream describes a partition before its first change,
which forces such a reading, and a row that can belong to either partition reloads the table. Reading the position before the catalog
is no fix: it brings the old partition's last rows back.

**Test.** `DdlPositionTest.partitionThatIsCreatedAgainDuringAReadingKeepsItsRows` stops the reading after its snapshot with a lock on `pg_range`.

**Cost.** A reload when the successor gets rows during the reading.
