# SOURCE50: a new session wrote an update into a dropped column

**Found by** `DdlPositionTest.replacedColumnKeepsItsValuesThroughMoreDdl`, once, on overloaded cores. One transaction dropped a column, added one of the same name, filled it, and added another.
The mirror kept NULL for good. [The resumption of saved definitions](h193-forced-finish-behind-backfill.md) caused it, so 0.5.0 passes.

**Wrong guesses.** 705 repetitions passed, also with a terminated WAL sender and a preceding reload. The idle watermark and a flush inside the transaction were sound.
With random pauses of the nodes and the server's backends it failed once in about 70, and the logs showed that the source's leader had moved just then.

**Cause.** The first session had applied the DDL to the catalog, and ended before the log had the transaction. The next one resumed those definitions as a partial reading.
`StreamedRelation.suitsMappings` then derived and cached the relation's decoder, before `checkDefinition` found that its shape fits both the dropped and the new column. The cached decoder filled the dropped one.

**Fix.** `checkDefinition` discards the cached targets when it finds an ambiguity, so the table is reloaded.

**Test.** `tools/repro/postgres/new_session_fills_dropped_column.py`, which `bin/test` runs. It holds the connector inside the transaction and ends its session.
