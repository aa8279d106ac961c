# H6: a guarded row `IN`, and `LIKE` on a view of a join, took quadratic time

**Found by** an independent test of clients: `tools/repro/sql/guard_and_view_make_joins_quadratic.py`. Both timed out on 300,000 rows, unlike in 0.3.0.

**Causes.** A guard made one field of the row null, and a partly null row is compared with every inner row. A view kept every function call above
its joins, because one that fails could quote a filtered row.

**Fix.** The guard is also an ordinary join key, whose null excludes a row at once. `LIKE` with a valid constant pattern, `lower` and a few other
functions cannot fail, and so move into the view.

**Wrong guess.** The key alone left the script failing. The [semi-join](h80-subqueries-on-unselected-rows.md) below the subquery's cast took it for a
condition on every pair.

**Test.** The script, `PlanShapeTest`, and the guarded row `IN` in `queries.sql` for its answer. **Cost.** One more join key. Other calls still run after the view.
