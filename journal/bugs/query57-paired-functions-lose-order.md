# QUERY57: paired set-returning functions lose a subquery's order (open)

**Found by** an independent test of the fix of [QUERY31](query31-side-effects-in-joins.md). Release 0.5.0 has it too.

**How it shows.** `SELECT unnest(a), unnest(b) FROM (SELECT ... ORDER BY n) q LIMIT 4` returns other rows than PostgreSQL. SQL does not define that order, and an `ORDER BY` in the outer query does.

**Cause.** Several functions of a select list become an inner join, below which the sort is removed.

**Tried.** Sorting by the subquery's keys above that join, as for scalar subqueries. It gave PostgreSQL's rows for 35 of 38 statements. Two had another order, because the join
interleaves tied rows and a row's elements. In the third, a `LIMIT 5` over a series of a million rows waited for all of them, beyond a timeout of 8 s. So it was not kept. A fix needs a join that keeps its input's order.

**Test.** `sql/limit_differs_from_postgres.py --case paired_functions`.
