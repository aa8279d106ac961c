# RELOAD TABLE moved an unreadable table's rows under another table's grants

**Found by** an independent test of clients: `tools/repro/postgres/reload_moves_unreadable_rows.py`.

**Cause.** `PublicationReconciler` restricted the grants only if the source's table had a new name. A table also moves with its name unchanged, when another shard has archived and recreated it.

**Fix.** Every move between two mirrored tables restricts the target's grants, unless it repeats the other shards' rename.

**Test.** `NameMatchingTest.reloadThatMovesRowsKeepsOnlyTheGrantsOfTheirReaders`.

**A related case.** A table became `UNLOGGED` and was renamed, `RELOAD TABLE` removed its rows and its mapping, and it was published again. It then counted as new, with default privileges and without
row security. At feature level 4, [the catalog keeps its OID](access37-unpublished-rows-return.md), and its return counts as a move. `MovedRightsTest.tableThatReturnsUnderAnotherNameGainsNoReader` shows it.
