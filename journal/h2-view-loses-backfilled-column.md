# H2: a view lost a backfilled column

**Found by** an independent test of the connector: `tools/repro/postgres/view_loses_backfilled_column.py`.

**How it showed.** A view that had followed a backfill failed with `55000` when a second backfill reused the temporary name, or when the
column was renamed. A view that was created during a backfill failed at its end. The fix of C2 caused the first and the third.

**Cause.** Each query derived the replacement again, from names that later DDL overwrites.

**Fix.** The connector stores the replacement in the view's binding when it sees the rename (`ColumnLineage`).

**Still open.** A view that is created between `ADD tmp` and the rename fails until it is replaced. Its DDL is exactly that of C2, where an
unrelated older column takes the name. Only the values could tell them apart, and a backfill may convert them.

**Test.** `ShardedViewTest.repeatedBackfillsAndLaterRenamesAreFollowed`.

**Cost.** None measured; a query does less than before.
