# B8: a reloading source exposed a table that it had not loaded

An independent test of the PostgreSQL connector lost a slot, added a table on both shards and ran `RELOAD`. The table was answered with
one shard's rows (tools/repro/postgres/reload_exposes_unloaded_table.py).

**Cause.** `StreamOpener.discardRows` marked only the saved state's tables as loading, and then advanced the watermark with the clock.

**Fix.** Before each such heartbeat it reads the publication, and marks as `UNSEEN` every mirrored table that a table without a mapping
can fill, or that the source has filled without one. Marking all tables would have refused those of other sources.

**Test.** `DdlPositionTest.tableThatIsNewToAReloadingSourceIsRefused`.

**Cost.** None outside a reload.
