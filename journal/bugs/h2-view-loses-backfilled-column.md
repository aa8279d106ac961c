# H2: a view lost a backfilled column

**Found by** an independent test of the connector: `tools/repro/postgres/view_loses_backfilled_column.py`.

**How it showed.** A view that had followed a backfill failed with `55000` when a second backfill reused the temporary name, or when the
column was renamed. A view that was created during a backfill failed at its end. The fix of C2 caused the first and the third.

**Cause.** Each query derived the replacement again, from names that later DDL overwrites.

**Fix.** The connector stores the replacement in the view's binding when it sees the rename (`ColumnLineage`).

A view that is created between `ADD tmp` and the rename sees exactly the DDL of C2, where an unrelated older column takes the name. Only the values
tell them apart. So when the view's column is dropped or its name is taken, `ColumnCopyFinder` compares it with the younger columns. One that is
equal in every row, and takes the name, replaces it. That leaves the view's answer as it was.

**Rejected.** Following an equal column without the rename would bind a dropped billing address to the shipping address. A shard without a value
proves nothing, and a backfill that changes values cannot be told from C2. Those views fail with the remedy, as for any dropped column.

**Tests.** `ShardedViewTest` and `ColumnLineageTest`.

**Cost.** Not timed. The comparison delays the source's stream. It ends at the first difference, so only a real copy is read in full;
a query does less than before.
