# H340: after a source was replaced by a migrated database, views were silently empty

**Found by** an independent test of the operator's procedures, as a lead. `tools/repro/operator/next_source_has_other_names.py` shows it.

**Symptom.** After `DROP SOURCE` and `CREATE SOURCE`, or the activation of a staged replacement, a view on a renamed table counted 0 rows, and one on a renamed
column gave NULL. With `CONNECTION ... RELOAD` both already failed, since [H262](h262-reload-empties-unpublished-table.md).

**Cause.** A new source has no mappings, so nothing marked the old table as unpublished, or the old column as dropped.

**Fix.** `OrphanedTables` makes a table without a source await the later source that brings a similar table, so its queries fail. A column that
only dropped sources have filled is dropped when a source brings a new one, so its views fail.

**Rejected.** Failing every table whose sources are dropped: `DROP SOURCE` promises an empty table. Following the presumed rename: a wrong guess would move grants to another table.

**Left** until [J2](j2-new-source-is-matched-by-names.md). A new source shares only names with a dropped one:

- Columns that have exchanged their names are matched by name, with their views and grants. The renamed table has the columns that the operator had dropped.
- The old table stays readable if another shard still fills it, or if the new one has another schema or at most half of its column names.

**Tests.** The `viewFails` methods of `MirrorNamesTest`, and `tableStaysEmptyBesideAnUnrelatedSource`.

**Cost.** A table without a PostgreSQL source needs one `RELOAD TABLE` if a later source brings an unrelated table with similar columns, even if a pushed source fills it by then.
