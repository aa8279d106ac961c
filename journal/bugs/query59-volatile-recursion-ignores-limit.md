# QUERY59: a `LIMIT` did not end a recursion that calls `random()`

**Found by** an independent test of the fix of [QUERY31](query31-side-effects-in-joins.md). Release 0.5.0 has it too.

**How it showed.** An unbounded `WITH RECURSIVE` query with a volatile call ran until its timeout, although its reader had a `LIMIT`.

**Cause.** A volatile `WITH` query was always computed first, and in full.

**Fix.** A volatile recursion with one plain reader is inlined behind `OFFSET 0`, as a query with a side effect is. One that a join or several scans read is still computed in full.

**Tests.** `SetConfigTest.readsSettingsInTheOrderOfEvaluation`, and `sql/limit_differs_from_postgres.py --case recursion`.
