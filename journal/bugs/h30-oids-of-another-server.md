# H30: after a move to another server, equal OIDs counted as renames

**Found by** `SourceFailureTest.databaseMovesToAServerWhoseOidsMeanOtherTables`, before a release. It has no script.

**How it showed.** After `CONNECTION ... RELOAD`, a role lost its grant on a table. By reading, a view would have moved to another column.

**Cause.** The connector compared the old server's OIDs and column numbers with the new one's. That was harmless while tables and
columns only followed names. Grants and views now follow renames.

**Fix.** If the system identifier has changed, the stored OIDs are discarded, so everything matches by name.

**Test.** That test, and `viewKeepsItsColumnOnAServerWithOtherColumnNumbers`.

**Cost.** A rename during a `pg_upgrade` looks like a drop and an add, as it does after a restore from a dump.
