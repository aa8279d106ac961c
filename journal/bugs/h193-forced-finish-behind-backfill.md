# H193: `FINISH FORCE` behind a backfill or an `ATTACH` lost values silently

**Found by** an independent test of the fix of [H7](h7-forced-finish.md): `tools/repro/postgres/forced_finish_loses_saved_values.py`.

**Cause.** A periodic reading dropped the mirrored column or table before the stream had delivered the moved values. The finish accepted
any DDL that changed no row, and reverted only the snapshot limit of other DDL.

**Fix.** `SchemaWatcher` queues a periodic reading that can discard stored values, and all later ones, until the stream passes the last reading
without that DDL. A stalled stream therefore finishes with its values. If such a reading was applied all the same, as a new session's first one is,
the table fails until the operator accepts it:

- `RevertibleDdl` reverts no table that is new, has changed its names, or was altered together with a table's removal.
- `SourceFinisher` accepts no unreached DDL that takes the name from one column or table and changes another.

Any other unreached change of a definition is accepted with a notice, since each remaining name still has its values.

**Rejected.** Restoring a dropped column needs the stream to keep filling it, and its views and grants to be moved back. Skipping the readings instead
of queueing them would lose the steps of a migration, and so cause reloads.

**Second fix.** `forced_finish_keeps_unreached_drop.py` still lost a column, because a new session applied its first reading at once. A stream that passed
the last reading without the drop did so too, and a dropped table was never deferred. Now:

- A new session starts with the saved definitions of the tables that its first reading would cut, and defers that reading.
- A stream that is a whole poll behind keeps its mappings until it has passed the deferred reading, or until a Relation message does not suit them
  (`StreamedRelation.suitsMappings`). It publishes no heartbeat between the two readings, because a client that waits for one expects the DDL.

**Third fix.** `forced_finish_loses_drop_after_other_ddl.py` showed the remaining cases. One rule now replaces the test for a lagging stream: a reading that can discard values waits until the stream has passed it,
whoever has read it. The log first saves the transactions before it.

- A new session takes the definitions from the newest stored state that agrees with the catalog. The last session wrote it, although its log never saved it.
- After a promotion, a dropped table or column no longer causes a reload. Only a provisional table can have lost DDL whose reversal looks like that.
- If another table's change needs the reading, only the other tables follow it. The changes of a new table need no reading, since its load has them.
- The heartbeats between two readings are withheld, so continual drops could stop the watermark. One is published after 8 readings, and `guardBatch` covers it.

**What failed.** A backfill after an exchange of enum labels was applied under the old definition, looked like a copy, and kept a view that must fail (`ViewEnumTest`). Such a change now applies the reading.

**Rejected.** Writing the state before the catalog would store table ids that may never be committed, and a source that has lost its saved state continues from the newest one.

**Fourth fix.** One reading does not order its DDL, so a change that needed any of it, such as an added column, applied its drops too, also those of other tables
(`forced_finish_loses_drop_read_with_added_column.py`). `SchemaWatcher.tryPrecedeReading` now discards a value only for DDL whose commit the connector has received:

- It first prefetches up to 4 MiB of the stream. If that passes the reading, it applies the reading. If the stream ends first, nothing was applied.
- Behind a longer backlog, a table follows alone if its Relation message shows the drop, and that drop's transaction is an earlier one or is prefetched whole.
- Otherwise the table keeps its rows, skips its changes and refuses queries. It is reloaded once the stream has passed the reading, and `FINISH FORCE` names it in a notice.
  Its saved definition has a row filter that no reading has, so 0.5.0 reloads it too.

A definition with both the added and the dropped columns was not built: it has no form for a dropped table, a reused name or a dropped generated column. A spool of the whole backlog would only move the
loss to its replay. One transaction of the log up to the reading would save nothing during the backlog.

**Fifth fix.** The drop stayed if the server was lost between the receipt of its commit and the save of the transactions before it. A reading of the code took that for milliseconds, but it lasts as long as
the prefetched messages take. `forced_finish_loses_received_backfill.py` prolongs it with a slow virtual column: after `ADD`, `UPDATE`, `DROP` and `RENAME`, the mirror had NULL in place of the saved value.

- If a Relation message has as many columns as the table has had since the last reading, its positions identify them. `IntermediateDefinition` builds the table with both the added and the dropped columns from it.
  The backfill is saved under that definition, and the drop waits like any other. This also spares such a backfill of over 4 MiB its reload.
- A drop that an open transaction needs now waits for the save of the earlier transactions too.

A plain flush there made `ShardMigrationTest.columnIsReplacedWithoutALoadInTheMiddleOfATransaction` reload: once a fragment is emitted, the earlier transactions cannot be made visible for a `ColumnFill`. The watermark now advances first.

**Sixth fix.** The window remained wherever an open transaction needed the final definition: a write after the drop, a generated column, an inheritance child or a renamed column. An intermediate definition
as a first step still lost the value, and a reload would expose all rows to the same loss of the server. One rule now covers columns, whatever needs the reading:

- A column that is dropped by a reading which the stream has not passed stays in the table as a hidden one (`RetainedColumns`, feature level 4). Views and grants follow the drop as before.
- The stream keeps filling it from the changes that have it. `ColumnRetention` drops it before the first batch that passes the reading or commits any other change to the table, so it is never stale.
- `FINISH FORCE` gives it its name back. A column that had taken the name gets its own former name, or is dropped if it is new. The table still awaits `RELOAD TABLE` if it can have a part of the DDL.

A view that had followed the backfill to a new column fails after that, and an index on the dropped column is not restored. Such a drop costs one more write of the catalog.

**Seventh fix.** `forced_finish_loses_retained_column.py` still lost the column in three cases: a saved change precedes the drop and cannot fill the column, because one is generated or a new session applies
the change; or the leader is lost with the server, between its drop of the hidden column and the save of that batch.

- The connector now only marks the column as outdated before such a batch, and drops it once the log has saved its drop. A change whose Relation message lacks the column proves that drop early.
- `FINISH FORCE` cannot know whether that batch is saved, so it gives an outdated column another name and removes nothing. The table awaits `RELOAD TABLE`. It drops the column if the watermark has passed the DDL.

The former name would give stale values to existing queries. Evaluating a dropped expression was not built, because its functions can be gone too. A retained drop costs a third write of the catalog.

**Open** (`--case dropped_table`). A table is not retained, so `FINISH FORCE` refuses it as incomplete if an unsaved transaction needs a drop of a column from the reading that drops the table. Applying only that column's table first,
as behind a long backlog, should close it, but was not run.

A table with unsaved DDL is reloaded after a promotion or a restart of the server, and `FINISH FORCE` refuses a table during its load.

**Tests.** `ForcedFinishTest`, the `forcedFinish` and `newSession` methods of `OnlineChangeSnapshotTest`, and `SourceFailureTest.forcedFinishAfterAPromotionKeepsWhatLaterDdlDrops`. Tests that lock a catalog now turn autovacuum off: one hung
as it connected, because a backend that rebuilds the relation cache's file opens every cached catalog.

**Cost.** Two timestamps in `validities`. The definitions of a mirror that is behind follow such DDL later, and a current one a heartbeat later. DDL can take one more write of the catalog and of the state. Behind a backlog of over 4 MiB, a table is reloaded if it needs
a new enum label, a new partition or a generated value from the reading of its drop, or if the drop's own transaction writes that much after it.
