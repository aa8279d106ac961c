# H360: a restarted statement discarded its transaction's snapshot

An independent test of the core saw a `REPEATABLE READ` transaction count one row and then two, after another session had retyped a text column
(tools/repro/postgres/retyped_column_restarts_transaction.py). It needs a PostgreSQL source that finished under 0.2.0, and came with
[the fix of B15](b15-finished-source-types.md).

## Cause

`FinishedTextMigration` restarted a statement after any change of a text column's type, and not only after its own. `QueryRunner` discarded the
snapshot at every restart, also if an earlier statement had chosen it.

## Fix

The migration restarts a statement only for a table that has got an origin since, so this transaction continues. Whatever the cause of a restart,
it now fails with `40001` if an earlier statement chose the snapshot.

## Test and cost

`FinishedSourceUpgradeTest` covers the first change; the `40001` has no test. Each query checks one more reference.
