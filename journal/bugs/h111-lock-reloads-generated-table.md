# H111: a table lock reloaded a table with a generated column

An independent test of the clients held `ADD COLUMN` open for 2 s under a writer. The table failed with a lock timeout and was copied again
(tools/repro/postgres/lock_reloads_generated_table.py).

**Cause.** Since [B12](b12-generated-columns.md), the changes just before the lock need the source's current rows. `pg_get_expr` also locks the table,
so the first change after a connection or DDL failed in the same way with a built-in function.

**Fix.** After 100 ms without the lock, `GeneratedColumns` evaluates the rows as it does [superseded ones](b12-superseded-generated-values.md), with the same checks.
It gets the expression by deparsing it against a wide system view, and aliases the inputs to that view's column names.

**Rejected.** Waiting for the lock stops the whole cluster's snapshot for as long. Caching the expression misses a table's first change.

**Left.** A value that fails the checks exists only in the table, so a lock of over 1 s still reloads it.

**Test.** `LockedGeneratedTableTest`.

**Cost.** Two more round trips for each batch that reads current rows.
