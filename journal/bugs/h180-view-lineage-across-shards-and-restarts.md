# H180: a view lost or changed its column through another shard's steps, or a restart

**Found by** `ColumnLineageTest`, a model of two shards that was written for H35. It has no script, and the restart was not shown on processes.

**How it showed.** A view failed after a backfill whose steps the shards interleaved. If a connector stopped between its edit of the catalog and
its log's entry for an exchange of two names, that shard's view and grant went back to the other column.

**Causes.** The column that last had a name was looked up in the mirrored table, where the other shard's renames overwrite it. A restarted
connector derives the moves again from its log's mappings, and applied them to views that had already followed them.

**Fix.** A view records per source the names that its column has lost. The table's origin records where each source's moved columns are, in the same
edit that changes the views and grants, and the next moves start from there.

**Rejected.** Detecting a repeated reading by the source's binding: an exchange leaves the binding as it was.

**Test.** `ColumnLineageTest`; its odd seeds repeat readings.

**Cost.** Two catalog fields at feature level 2.
