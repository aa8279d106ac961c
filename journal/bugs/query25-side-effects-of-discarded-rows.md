# QUERY25: a correlated subquery had its side effect for discarded rows

**Found by** an independent test of clients. A select list's subquery with `pg_terminate_backend` ended the sessions of all rows, although `ORDER BY ... LIMIT 1` returned one.
A subquery's `set_config` with constant arguments also ran where `CASE`, `COALESCE`, `AND` or `OR` skips it.

**Causes.** A correlated subquery is a join, which was below the sort and the limit; only the select list's own calls were [postponed](query19-subquery-side-effects.md). And a subquery was guarded only if it could fail, which a call with constant arguments was assumed not to.

**Fix.** With a `LIMIT`, the rows are sorted and limited before the subqueries that no key or window needs, and sorted again after them (`LimitedSideEffects`). `Guard` treats a side effect as it treats an error.

**Rejected.** Moving the limit in the optimizer, which no longer knows the select lists: in `SELECT * FROM (SELECT effect FROM t) q ORDER BY n LIMIT 1`, PostgreSQL has the effect for every row.

**Left.** PostgreSQL has more effects in three cases: for the rows that `OFFSET` skips, for the row after `WITH TIES`, and for all rows if it estimates that the subquery is too cheap to postpone.
[QUERY28](query28-side-effects-of-unneeded-rows.md) covers `DISTINCT ON`, set-returning functions and filters.

**Tests.** `SetConfigTest.readsSettingsInTheOrderOfEvaluation` and `sql/subquery_side_effect_ignores_limit.py`. In 2,000 random statements with guards and limits, no effect ran that PostgreSQL 18 skips.
