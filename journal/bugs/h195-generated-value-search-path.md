# H195: a table lock left wrong generated values for good

**Found by** an independent test of the fix of [H111](h111-lock-reloads-generated-table.md): `tools/repro/postgres/lock_changes_generated_value.py`.

**Cause.** The evaluation that replaces a locked table's stored value runs under the search path `pg_catalog`. There, `citext` gets the operators of text,
and an exception handler hides an undefined type. Also, three time zones that agree prove nothing about a fourth.

**Fix.** `EvaluationChecker` rejects a function whose text has a name or an operator that another search path can resolve otherwise without an error, also for
superseded rows. For a locked table it also rejects one that can meet a time, a text search value or a backslash. That table then waits for the lock, or reloads.

**Rejected.** Evaluating under other search paths would run any role's functions as the mirror's role. Undoing H111 would reload tables with plain arithmetic too.

**Tests.** `LockedGeneratedTableTest.valueThatCanDependOnItsWriterIsNotEvaluated`, and the `SearchPath` methods of `DdlPositionTest`.

**Cost.** One more catalog query for a batch with a superseded row. A hot row with such a function refuses most snapshots, until the function has `SET search_path`.
