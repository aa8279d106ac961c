# ACCESS38: a newer unpublished table that is swapped in gets the replaced one's grants

**Found by** [the fix for an older table](access28-unmirrored-table-gets-grants.md), which left it.

**Fixed in part.** A table that existed when the source first read its database is no rebuild, whatever its OID, and ends the grants (`PublicationHistory.maxInitialOid`).
`ReturningTableTest.onlyATableThatIsNewerThanTheSourceIsARebuild` shows it. A staging table that existed then ends them once too. For a source of an earlier release, that reading is the first at feature level 4.

**Open.** A table that is created later keeps them: `tools/repro/postgres/newer_table_gets_grants.py`. Its control fills the copy from the replaced table, and its trigger from a secret one. Both leave the same catalog rows and the same stream,
so a rule can only end the grants in both. That was [the bug H115](h115-migrations-break-views-and-grants.md).

**Rejected.**

- Counting a table from the reading in which the replaced one appeared: a job that creates its next staging table in the swap's transaction would lose the grants every time.
- Comparing the rows: a rebuild usually changes them.
- Comparing the source's own privileges: a rebuild grants them at any later time.
