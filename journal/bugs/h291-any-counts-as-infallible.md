# H291: `ANY` and `ALL` counted as unable to fail

**Found by** reading the view barrier for [H197](h197-subquery-rescans-a-view.md). It has no script.

**How it showed.** `name ~ ANY ('{(}')` failed because of a row that a view hides, which reveals that row, and for rows that an aggregate's `FILTER` rejects.

**Cause.** The test of an element is not a child of the expression, so the search for calls that can fail did not reach it.

**Fix.** `Expressions.isFallibleOperation` includes that test.

**Tests.** `PrivilegeTest.comparisonWithArrayElementsDoesNotFailOnARowThatAViewFilters`, and the section "Guards of a comparison with an array's elements" of `queries.sql`.

**Cost.** `LIKE ANY` runs after a view's joins. `= ANY` is unchanged unless it needs a cast that can fail.
