# H338: replacing an enum in several commits changed or failed a view

**Found by** an independent test of the fixes of H246 and H324: `tools/repro/postgres/replaced_enum_changes_view.py`.

**How it showed.** After a column's conversion to a type with a temporary name, a view forgot its renamed labels, and returned another value's rows.
Through the fix of [H246](h246-view-names-a-renamed-enum.md), a cast failed with `42883` if an unrelated table kept the old type.

**Cause.** Only renames were followed, and no conversions of a column.

**Fix.** A conversion to an enum that is new to the source's mirrored tables carries the constants' labels over by their text. In the views of that table, the new type takes over its name.

That left the wrong answer for an enum that another table had, and for a backfill (`--case type_of_another_table --case backfill`). There, `EnumConversion` carries the labels over only in the
views that read the column, and keeps them while the column is text. If such a view also uses the other enum, where the constant has another label, it fails.

**Rejected.** Failing the view when its column becomes text would break the migration that creates the enum again meanwhile.

**Limit.** PostgreSQL does not record the order of a rename and a conversion between two readings. The constant then keeps the label of the earlier reading. [J3](j3-view-guesses-enum-values.md) makes such a view fail.

**Tests.** The conversion methods of `LabelLineageTest`, `constantKeepsItsLabelWhileItsColumnIsText`, and `ShardedViewTest.typeNameReturnsToTheNewTypeOfTheViewsColumn`. **Cost.** That refusal.
