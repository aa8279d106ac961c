# QUERY30: `DISTINCT ON` dropped the rows of a set-returning function

**Found by** the comparison with PostgreSQL for [QUERY28](query28-side-effects-of-unneeded-rows.md). `SELECT DISTINCT ON (k) k, unnest(tags) FROM t ORDER BY k, changed_at DESC` returned one tag per key, and PostgreSQL all tags of the newest row.

**Cause.** The functions always ran before `DISTINCT ON`. PostgreSQL runs them after it if the query has `ORDER BY` and no key contains one.

**Fix.** The binder follows that rule (`addsUnrequiredFunctions`). **Cost.** Such a query sorts its result a second time.

**Tests.** `SetConfigTest.readsSettingsInTheOrderOfEvaluation`, and `sql/side_effects_differ_from_postgres.py --case distinct_rows`.
