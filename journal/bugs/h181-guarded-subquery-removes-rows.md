# H181: a guarded subquery removed the rows that did not evaluate it

**Found by** `QueryStructureTest` with `-Dqueries.seed=202`, `205` and `306`. It has no script.

**How it showed.** `SELECT id FROM a WHERE id >= 0 OR (SELECT a.k + count(*)::integer FROM c) > k` returned no row.

**Cause.** The fix of H80 empties a subquery that no outer row evaluates. A subquery of exactly one row was an inner join, which then lost the outer rows too.

**Fix.** Such a subquery stays a left join if it has a guard.

**Rejected.** Changing the join's type when the subquery is restricted comes too late: predicates have moved into the join and its input by then.

The reverse happened to a subquery that runs per row. The null row for a skipped one bypassed a condition that had been pushed into the subquery, so a
query returned rows that failed its `WHERE`. Such conditions now run after the join.

Two more faults of that restriction gave errors. It ignored a correlation with a query two levels up, and so evaluated inner rows that nothing selected.
Its materialized outer rows lacked a column that only an aggregate's argument read, which failed with `0A000`. Both are fixed, and
`EvaluationGenerator` has their forms.

**Test.** The last sections of `queries.sql`.

**Cost.** None measured. Such a join is no longer reordered.
