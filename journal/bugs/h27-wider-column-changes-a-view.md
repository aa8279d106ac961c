# H27: a wider column changed a view's rows

**Found by** an independent test of definitions: `tools/repro/definitions/widened_column_changes_view_collation.py`.

**How it showed.** `ALTER name TYPE varchar(50)` resets the column's collation, and a view with `name < 'B'` went from three rows to one.

**Cause.** The fix of C2 assumed that types which differ in length or width give equal results. That is also false for `to_hex` and the shifts,
and for `sum(x) / 2`, which truncates for `integer` but not for `bigint`.

**Fix.** A view keeps the collation that it recorded. After an integer's width has changed, its text is bound with the old and with the new
types. It fails if they select other bit functions, integer divisions or floating-point functions, and the mirror's own `ALTER` is refused.
Casting to the old width was rejected, because a column is widened for values that no longer fit.

**Test.** `ViewMeaningTest.widerColumnKeepsTheCollationOrIsRefused` and `widerIntegerFailsOnlyAViewWhoseResultDependsOnTheWidth`.

**Cost.** Planning binds such a view three times, until it is replaced.
