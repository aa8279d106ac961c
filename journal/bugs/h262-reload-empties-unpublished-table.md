# H262: `RELOAD` or `RESUME` emptied a shard's unpublished table

**Found by** an independent test of the operator's procedures: `tools/repro/operator/reload_empties_unpublished_table.py`.

**Cause.** A mapping's reload count includes the slot's generation, so a new slot counted as `RELOAD TABLE` for each table. That statement also
declares that a table is gone, or that two names are unrelated.

**Fix.** `StreamOpener` adds the new generations to the saved counts. The stored format keeps its meaning.

**Test.** `SourceReplacementTest.reloadFailsATableThatTheNewDatabaseLacks`. **Cost.** Each such table needs its own `RELOAD TABLE` or `DROP TABLE`.
