# H119: views, exclusions and reference sources stayed with a renamed table

Found by an independent test of the PostgreSQL connector. Script: `tools/repro/postgres/table_replaced_in_two_commits.py`.

After `ALTER TABLE t RENAME TO t_old` and a later `CREATE TABLE t`, a view kept reading `t_old`, a dropped column was copied again, and a
reference table repeated a join's rows. One transaction gave none of these. A table that an operator had renamed on the mirror went stale too.

**Cause.** In one reading the mirrored table stays with the name. In two it follows the rename, and the next table starts without settings.

**Fix.** A rename records a `ReleasedName` in the catalog, and `NameSuccession` applies it to the next table with that name. A view whose text has a third name
fails, because it can mean either table. An archive that is made from a reference table in one transaction is now one too.

**Rejected.** Reading the settings from any table with that former name needs no new field. But after `import` became the reference table
`country`, the next `import` would have been a reference table too, and have hidden the other shards' rows.

**Limits.** A name that the table had got by a rename can be temporary, so it passes on only to a table with similar columns. Nothing is recorded below feature
level 2. A view keeps reading the old table until the new one is published and has a key.

**Tests.** `NameMatchingTest.nameKeepsItsViewExclusionAndReferenceSource` and its neighbors, and
`ShardMigrationTest.tableThatIsSwappedInTwoCommitsKeepsItsViewAndExclusion`. **Cost.** One new field in catalog format 4.
