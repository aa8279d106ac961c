# H192: a rename restored an excluded column or table

Found by an independent test of the PostgreSQL connector. Script: `tools/repro/postgres/rename_restores_excluded_name.py`.

A column that was dropped on the mirror came back when the source renamed a backfilled copy to its name. So did a table.

**Cause.** Exclusions were checked only for new objects, and the copy was already mirrored.

**Fix.** An object that is renamed to an excluded name leaves its mirrored one, unless it is a key column. The copy is still mirrored under its own name until then, because nothing
shows what it is a copy of.

**Test.** The two `NameMatchingTest.renameDoesNotRestore` methods. **Cost.** The copy's mirrored table fails until it is dropped, as after other swaps.
