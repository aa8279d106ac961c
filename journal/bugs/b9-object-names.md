# B9: `regclass` values were qualified, and any dropped relation reloaded their table

Independent tests of the PostgreSQL connector got `public.control` for `control` (tools/repro/postgres/documented_mirror_differences.py,
`regclass_text`), and a reload after each `REINDEX CONCURRENTLY` of an unrelated table (tools/repro/postgres/repeated_ddl_blocks_queries.py).

**Cause.** The connector's search path is `pg_catalog`. It compared the names of all objects, whether or not a value named them.

**Fix.** Values are printed under the search path `public`. Setting that for whole sessions would let any role's operator in `public` run with the
mirror's privileges, so a query sets it during its execution, after its names are resolved (`ObjectNames`). After a drop or a rename, the source checks whether a
current row names the object. If none does, only the snapshots before that check are refused. Names inside composite types, and those of operators, collations and text search dictionaries, are now tracked too.

**Tests.** `ShardDifferenceTest.objectNamesHaveTheSourcesText` and `droppedObjectThatNoValueNamesNeedsNoLoad`, and `DdlPositionTest.renamedDictionaryHasItsNewName`.

**Cost.** Such a table reloads once after the upgrade. The stream waits up to 2 s for the check; a slower one reloads, as does a name in a key or in a composite value.
