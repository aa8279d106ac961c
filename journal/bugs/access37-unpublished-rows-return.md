# ACCESS37: rows that returned to the publication gained readers and excluded columns

**Found by** an independent review of [an earlier fix](reload-moves-unreadable-rows.md), which covered one table that returns under another name.

**How it showed.** An excluded column that was renamed outside the publication was mirrored. Rows got default privileges, without row security, if they returned under a new parent, as a detached partition,
after the mirrored table was dropped, or after another table took its name. A dropped or excluded table returned under a new name. A new parent also mirrored its member's excluded column.

**Cause.** Only a mapping knew where a relation's rows had been, and it ends when they leave the mirror.

**Fix.** At feature level 4, `RemovedTables` records each relation that leaves the publication while the database still has it: its columns by number, and the readers, row security and exclusions of its mirrored table.
Those follow that table until it is dropped or stands for other rows. They apply wherever the relation returns, as a table or as a member.

**Rejected.** Passing the former mapping to the reconciler again, which would rename and claim mirrored tables. Keeping every removed OID: rotated partitions would grow the catalog without a bound.

**Left.** A relation that left before feature level 4 is not recorded. A member's columns are matched by name.

**Cost.** Each full reading lists the database's table OIDs, and each such departure is a catalog version.

**Test.** `ReturningTableTest`.
