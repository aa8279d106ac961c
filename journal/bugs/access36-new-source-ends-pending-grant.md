# ACCESS36: a new source ended a column grant that a staged source had suspended

**Found by** an independent test of [the fix of H265](h265-staged-source-changes-definitions.md).

**Cause.** A pending column grant lists the sources that it covers. A later source was not among them, so the grant stayed pending for good.

**Fix.** A grant that covers every active source also covers a table that is new to its source, as it would without the staged one (`ColumnGrantUpdater.extendGrants`).
A table that the mirror has seen under another name is not new, because its rename can have moved ungranted values.

**Tests.** `NameMatchingTest.grantThatAStagedSwapSuspendsCoversOnlyANewTable`, `definitions/new_source_ends_pending_column_grant.py`.
