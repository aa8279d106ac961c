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

## Open: QUERY31

The script's case `join` shows what is left. In each, the effect is in the second input of a join or in a `WITH` query, which runs to its end before the first row is joined:
a correlated subquery below a set-returning function or a filter, one of several set-returning functions, an `IN` subquery on rows or arrays, and a `WITH` query that no row reads.

The fix above was run on these and does not reach them. They need the subquery to run once per row, and `WITH` queries that start on their first read. Neither was tried.
