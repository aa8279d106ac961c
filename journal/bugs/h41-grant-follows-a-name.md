# H41: a grant followed the name when a source exchanged two tables

An independent test reported this lead; it has no script. After a source exchanged the names of two tables in one transaction, a role could read the table that it was never granted.

**Cause.** A mirrored table follows a name, because shards share only names, and a grant belongs to the mirrored table. In PostgreSQL it stays with the renamed table.

**Fix.** When a rename moves rows into an existing mirrored table, `GrantRevoker` takes that table and its views from each role that could not read
those rows. Moving the grant instead would expose the rows of the shards that have not migrated. Exchanged columns are handled alike.

**Test.** `ShardMigrationTest.exchangeOfNamesGivesNoRoleTheDataOfAnotherTableOrColumn`.

**Cost.** As in PostgreSQL, a copy that replaces a table needs its own grants.
