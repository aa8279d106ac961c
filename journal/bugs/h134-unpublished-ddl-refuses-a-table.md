# H134: statements on unpublished relations made a table unreadable

**Found by** an independent test of backups: `tools/repro/operator/unpublished_ddl_stops_backups.py`. While another source lagged, a recurring `CREATE TABLE` or `REFRESH MATERIALIZED VIEW` made queries and backups time out.

**Cause.** The first is H117. The second replaces the index of a TOAST table, which counted as a dropped object that a `regclass` value can name. The whole table then refused the earlier snapshots.

**Fix.** TOAST indexes are not tracked, like their tables. Another dropped or renamed object refuses only the columns with names. Refusing nothing if no current row names it would be wrong for a row
that was deleted between the drop and that check.

**Tests.** `DdlPositionTest.objectThatNoValueNamesRefusesNoOtherColumn` and `deletedRowDoesNotNameAnObjectAfterItsDrop`.

**Cost.** None.
