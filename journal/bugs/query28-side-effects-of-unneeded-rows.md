# QUERY28: side effects ran for rows and subqueries that the result did not need

**Found by** the tests of [QUERY19](query19-subquery-side-effects.md) and QUERY25, which left these cases. `SELECT (SELECT pg_cancel_backend(...)) FROM t WHERE false` sent its signal, and `SELECT DISTINCT ON (k) set_config(...) ... LIMIT 1` ran for every row.

**Causes.** An uncorrelated subquery ran before its statement, and only its settings were held back. Postponed columns were computed below `DISTINCT ON`. A set-returning function was below the sort. And operators evaluate a whole batch before a `LIMIT` sees its first row.

**Fix.**
- An uncorrelated subquery with a side effect runs inside the first evaluation that reads it (`DeferredSubquery`). This replaces the recording and replaying of its settings.
- The sort and `DISTINCT ON` precede the columns and subqueries that their keys do not need. The sort precedes a set-returning function with a side effect.
- A filter, a projection or a function with a side effect takes one row at a time if a `LIMIT` follows (`SingleRowInput`).

**Rejected.** Recording signals and sleeps like settings: a subquery's rows can depend on their results.

**Cost.** Such an operator below a `LIMIT` is neither vectorized nor parallel. Every other one asks its consumer once per thread whether a `LIMIT` follows.

**Tests.** `SetConfigTest.readsSettingsInTheOrderOfEvaluation`, and `sql/side_effects_differ_from_postgres.py --case limit --case uncorrelated`.

[QUERY31](query31-side-effects-in-joins.md) covers effects in a join's second input and in `WITH` queries.
