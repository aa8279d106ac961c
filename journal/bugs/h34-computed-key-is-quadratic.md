# H34: a subquery with a computed key became quadratic

**Found by** an independent test of the fix of H80: `tools/repro/postgres/fallible_subquery_is_quadratic.py`. It timed out on 300,000 rows.

**Cause.** A semi-join restricts a subquery's rows before an expression that can fail. If that expression was the only key, the join kept
any single other condition. That was meant for an inequality, but an `OR` compared all pairs.

**Fix.** It keeps only a comparison of the outer with the inner row.

**Test.** `PlanShapeTest.subqueryWithAComputedKeyGetsNoJoinWithoutAKey`.

**Cost.** The key is computed for rows that the `OR` rejects, as in PostgreSQL's hash join.
