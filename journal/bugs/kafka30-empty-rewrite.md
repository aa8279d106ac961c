# KAFKA30: a rewrite without rows failed a PostgreSQL table

**Found by** independent tests of the fixes of M11 and KAFKA26. A type change of a new or an emptied table, and `SET DEFAULT` beside a `TRUNCATE`, needed a new snapshot. They worked in 0.5.0.

**Cause.** Any new file with an altered column counted as `USING`. For a new table, the only evidence of an empty rewrite was `reltuples = -1`, which `CREATE INDEX` and `ANALYZE` overwrite.

**Fix.** The report tells whether the file was empty at some time: a unique index has counted no rows, or `TRUNCATE` has allocated it. Such a file has no rewritten row. An existing table must also have been empty by its records.
As read in PostgreSQL 18, a rewrite leaves the table's own `reltuples` at -1 if autovacuum is off, so the former test also accepted `USING` on a new table there.

**Left.** A new table still fails if a rewrite, its first rows and an `ANALYZE` all come between two heartbeats (read, not run).

**Test.** `KafkaSourceTest.ddlWithoutRecordsFailsOnlyItsTables`, `kafka/empty_rewrite_fails_new_table.py`.
