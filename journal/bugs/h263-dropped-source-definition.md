# H263: a table kept the types or the name of a dropped source

**Found by** an independent test of the operator's procedures: `tools/repro/operator/dropped_source_keeps_old_definition.py`.

**Cause.** A narrower type or a new name was applied only by the reading in which the last shard changed it.

**Fix.** `DROP SOURCE` records the names and types that only that source had (`DroppedBindings`), and the remaining connectors follow.

**Rejected.** Comparing the definitions at each reading would undo an operator's wider type, or a rename back to the former name.

**Tests.** The `tableLoses` methods of `SourceReplacementTest`.

**Cost.** Two catalog fields at feature level 2. If the type narrows, the remaining shards reload that table.
