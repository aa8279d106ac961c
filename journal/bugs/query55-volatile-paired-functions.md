# QUERY55: paired set-returning functions evaluated a volatile argument once for all rows

**Found by** a comparison with PostgreSQL for [QUERY31](query31-side-effects-in-joins.md).

**How it showed.** `SELECT unnest(ARRAY[gen_random_uuid()]), generate_series(1, 2) FROM t` returned the same value for every row of `t`.

**Cause.** Several functions of a select list are paired in a subquery that is joined with the rows. If no argument read a column, that join was independent, and ran the subquery once.

**Fix.** With a volatile call, the subquery reads a constant column of the outer row, so it runs for each one. That is slower, as it is for arguments that read a column.

**Tests.** `SetConfigTest.readsSettingsInTheOrderOfEvaluation`, and `sql/side_effects_differ_from_postgres.py --case per_row`.
