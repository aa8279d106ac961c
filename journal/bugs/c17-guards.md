# C17: `FILTER`, `CASE`, `coalesce` and `OR` did not guard their operands

Found by an independent test of SQL. Scripts: `tools/repro/sql/aggregate_filter_evaluates_rejected_rows.py` and
`tools/repro/sql/case_guard_ignored.py`.

**Cause.** Aggregate arguments and the keys of decorrelated joins are computed for all rows, and `OR` moved a shared conjunct first.

**Fix.** `Guard` wraps what can fail in a `CASE` on the guard: an aggregate's arguments, the operand of `IN`, and the computations of a
subquery that read an outer row. Plain comparisons stay join keys. A subquery reads its guard as a column, because a copy of the
expression inside it would not match `GROUP BY`. Outside a filter, `OR` extracts only conjuncts that cannot fail.

Uncorrelated subqueries, volatile guards and outer joins needed [a second fix](h80-subqueries-on-unselected-rows.md).

**Test.** The section "Guards" of `queries.sql`. **Cost.** A guard is evaluated twice.

**Wrong guess.** The first version took only casts that are marked explicit for fallible. That mark is about truncation, and a cast of text to
an integer lacks it. The script showed this after the test had passed, so the test now has such a cast.
