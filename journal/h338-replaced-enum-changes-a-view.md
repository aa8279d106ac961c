# H338: replacing an enum in several commits changed or failed a view

**Found by** an independent test of the fixes of H246 and H324: `tools/repro/postgres/replaced_enum_changes_view.py`.

**How it showed.** After a column's conversion to a type with a temporary name, a view forgot its renamed labels, and returned another value's rows.
Through the fix of [H246](h246-view-names-a-renamed-enum.md), a cast failed with `42883` if an unrelated table kept the old type.

**Cause.** Only renames were followed, and no conversions of a column.

**Fix.** A conversion to an enum that is new to the source's mirrored tables carries the constants' labels over by their text. In the views of that table, the new type takes over its name.

**Limit.** If another mirrored table had the new type before the conversion, the labels are not carried over, because a constant can belong to that table.

**Tests.** `LabelLineageTest.constantKeepsItsLabelWhenAColumnIsConvertedToANewType` and `ShardedViewTest.typeNameReturnsToTheNewTypeOfTheViewsColumn`. **Cost.** None.
