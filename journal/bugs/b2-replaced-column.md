# B2: a replaced column lost its values

An independent test of the PostgreSQL connector ran `DROP amount; ADD amount; UPDATE; ADD note` in one transaction, and the mirror had
NULL (tools/repro/postgres/replaced_column_loses_values.py).

**Cause.** A Relation message has only names and types. The update's message equaled the old layout, so its value went to the dropped
column. Both guards compared only with the current layout, which the last step had changed.

**Fix.** When a new Relation message matches a layout with a dropped column, `Layout.mayDescribeLaterColumns` asks whether a later
column can have completed the same shape, also by shifting names. If so, its changes reload the table. `ambiguousXid` now also
applies to retained layouts.

Reloading whenever a later column exists would be sound, but `DROP old, ADD label` during a stop of the mirror must stay online. Comparing
transaction ids fails: their order is not that of commits, and a subtransaction has a higher one than its parent. `ColumnHistory` uses
command ids instead. Reusing a name, writing rows and renaming take three commands after the drop, so a column whose catalog row was
last written sooner, in the same transaction, has always had its name.

**Tests.** `DdlPositionTest.replacedColumnKeepsItsValuesThroughMoreDdl` and `columnsThatShiftUnderTheSameNamesKeepTheirValues`.

**Cost.** A reload if the mirror meets rows from before a drop only after a separate transaction has also added a column.
