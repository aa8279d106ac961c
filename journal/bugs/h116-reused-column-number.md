# H116: after a failover, a view read an unrelated column

**Found by** an independent test of views: `tools/repro/postgres/failover_reuses_column_number.py`. A promoted standby lacked the column `rating`, and added `salary`. After `RELOAD`, a view's `rating` showed salaries.

**Cause.** Both columns had one `attnum`, which counted as a rename. A reused table OID had the same fault.

**Fix.** If the server may have lost DDL, `DivergedMappings` renumbers the saved tables and columns that have lost their names, so they count as dropped. It spares one
if the server still has the `pg_attribute` row of the same or a later transaction; [H196](h196-overlapping-lost-migration.md) corrects that. Matching only by name, as for another system, would end the views and grants of every real rename.

**Test.** `SourceFailureTest.columnThatTakesTheNumberOfALostOneIsNoRename`.

**Cost.** If the most recently added or altered column is renamed between a restart of the server and a `RELOAD`, it counts as dropped and added.
