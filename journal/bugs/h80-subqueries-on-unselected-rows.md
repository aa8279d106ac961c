# H80: subqueries failed on rows that SQL does not evaluate

**Found by** `EvaluationGenerator`, a new part of the differential test. Script: `tools/repro/sql/subquery_errors_remain.py`.

**How it showed.** About a third of its first queries failed where PostgreSQL answers. `(SELECT sum(6 / a.x) FROM a WHERE a.x = l.x)` divided by
zero for a group that no outer row selected. An uncorrelated subquery failed although no row read it. A volatile condition, a nested `AND` in
`WHERE`, and `OR` in `ON` guarded nothing.

**Cause.** A decorrelated subquery is computed for all inner rows before the join, and an initial query before the plan. The
[first fix](c17-guards.md) covered only computations that read the outer row.

**Fix.**

- `SubqueryRestriction` puts a semi-join with the outer rows that pass the guard below each operator that can fail.
- An initial or materialized query keeps its error until something reads its value. The value is a cast that fails, which 0.3.0 nodes can run too.
- A per-row subquery is skipped for the other rows, and a volatile condition is computed once, as a column.

**Rejected.** Running a failed query again row by row makes a real error on a large table take hours. Copying the outer rows before predicate
pushdown computes their keys for rows that a later filter removes. Errors as column values need new functions on every node.

**Outer joins.** In an outer join's `ON`, a subquery joined one input, so a volatile condition or one on the other input did not guard it
(`tools/repro/sql/outer_join_guard_is_ignored.py`). `PairwiseOuterJoin` now plans such a join as an inner join, to which the numbered preserved rows are
joined. Making the second input lateral, as `CASE` did before, cannot serve a `FULL JOIN`, and takes quadratic time. The conjuncts of `ON` itself
have no defined order, as in PostgreSQL, so the usual `ON l.k = r.k AND r.x = (SELECT ...)` keeps its plan.

**Test.** `QueryStructureTest`, with `-Dqueries.evaluationCount`.

**Cost.** A correlated or guarded subquery that can fail, which includes integer arithmetic, reads its outer rows again. They are materialized on the
gateway if a second run could give others. The preserved rows of a pairwise outer join always are. This was not timed.
