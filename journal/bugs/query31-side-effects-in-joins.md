# QUERY31: side effects in a per-row subquery or a `WITH` query ran for unneeded rows

**Found by** the tests of [QUERY28](query28-side-effects-of-unneeded-rows.md). `SELECT n FROM t WHERE (SELECT set_config(...) ...) > '3' LIMIT 2` ran the subquery for all rows, and a `WITH` query ran although no row read it.

**Causes.** A per-row join took a whole batch. A sort that only restored its input's order consumed all rows before the `LIMIT`. A `WITH` query and a hash join's second input ran first.

**Fix.**
- A per-row join with a side effect takes one row at a time below a `LIMIT`, and a sort of rows that are in order is removed above such effects (`RedundantSorts`).
- A sort precedes several set-returning functions with a side effect, as it does one.
- A `WITH` query with a side effect is inlined behind `OFFSET 0` if it has one plain reader. Otherwise its first scan runs it.
- An uncorrelated `IN` subquery on rows or arrays runs only if there is an outer row.

**Rejected.** Deferring a `WITH` query that a hash join reads. The join skipped it beside an empty input, and ran two of them in reverse order, where PostgreSQL and 0.5.0 do neither.

**Cost.** Only statements with a side effect have other plans. A condition on the value of such a `WITH` query is tested on the gateway.
`x IN (SELECT ... FROM c)` over such a query searches an array for each row (QUERY58): 30,000 rows on both sides exceed a timeout of 2 s, against 0.4 s in 0.5.0 and 0.1 s with `EXISTS`.

**Tests.** `SetConfigTest.readsSettingsInTheOrderOfEvaluation`, and `sql/side_effects_differ_from_postgres.py --case per_row`.
Of 531 written and generated statements, 59 differed from PostgreSQL 18 before, and 21 of those do now, all in their effects alone.

## Open: QUERY56

The script's case `join` shows what is left. In each, a subquery has become a join, or lies below a sort:

- A subquery in the argument of a set-returning function runs before the `ORDER BY`, and so for all rows.
- A decorrelated subquery has its effects in the order of its join, and for the rows behind its own `LIMIT`.
- A `WITH` query that a join reads runs even if no row needs it.

Effects of one row can also run in another order than PostgreSQL's. All of these need a plan that evaluates row by row.
