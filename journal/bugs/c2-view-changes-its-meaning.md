# C2: DDL changed what a view returned

**Found by** independent tests of definitions and SQL: `tools/repro/definitions/view_meaning_changes.py` and
`tools/repro/sql/source_ddl_shifts_view_columns.py`.

**How it showed.** After a source dropped one column and added another, a `SELECT *` view showed `cost` as `price`. Nine forms of `ALTER TABLE` on the mirror
changed a view's rows.

**Cause.** A view was text, resolved again at each use. The mirror's check compared only the names and types of its output.

**Fix.** A `ViewBinding` records each relation's name, and the position, id, name and type of each used column. `ViewExpansion` shows the text only
those. A dropped column stays in the scan's schema, and the query fails with `55000` only if the optimized plan still reads it. A column whose new type
has other operators fails the view if any expression uses it. `ALTER TABLE` plans each dependent view before and after. Below feature level 2 a view
has no binding, so it also requires that the text gives the same plan as a temporary binding. The node that completes the upgrade binds stored views;
one that is invalid by then stays invalid.

A source's online replacement of a column is followed: the new column must be younger than the view, and have taken the name by a rename. The mirror
cannot verify that it was filled with the old values.

**Rejected.** A stricter check cannot refuse a source's DDL. Failing whenever a recorded column is missing would break views with `EXISTS (SELECT * ...)`
that work. Recording all columns of each table makes the catalog much larger.

**Test.** `ViewMeaningTest` and `RandomViewTest`.

**Cost.** Catalog format 4 stores about 100 bytes per used column. While 0.3.0 nodes remain, a source's DDL can still change a view's meaning.
