# An unpublished table that was swapped in got the grants of the one that it replaced

A review of the manual's caveats found it. A raw table that took the name of its masked copy was readable by the copy's readers.

**Cause.** No role can have a grant on a table that is not mirrored, so [it counted as a rebuild](h115-migrations-break-views-and-grants.md).

**Fix.** A table that is older than the one that it replaces, by its OID, is no copy of it. It ends the grants on the name and its views (`UnmirroredTables.restrictReplacements`). Only PostgreSQL's publications can hide such a table: one in `excluded_tables` ended the grants already.

**Left.** A table that is [newer than the source](access38-newer-table-gets-grants.md) keeps them. The source's catalog does not tell it from `DROP TABLE` and `CREATE TABLE`, and ending those grants was the bug H115. After a wraparound of the OIDs, a rebuild ends the grants once.

**Test.** `NameMatchingTest.onlyANewerUnpublishedTableKeepsTheGrantsOfTheOneThatItReplaces`.
