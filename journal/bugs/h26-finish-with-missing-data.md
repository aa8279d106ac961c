# H26: FINISH made a table that was missing data unreadable for good

Found by an independent test of the core. Script: `tools/repro/definitions/finish_with_missing_data_blocks_table.py`.

**How it showed.** A pushed source's partial update had found no row, so the table waited for a truncate or a reload. `FINISH` succeeded, and the
source could then send neither.

**Cause and fix.** [B14](b9-b14-finish.md) refused a pushed source, and `FINISH FORCE`, only during a load. A table that is missing data now counts too.

**The race.** That check reads a replica's state, so it missed a load or such an update that arrived at the same time
(`tools/repro/definitions/finish_races_with_sender.py`), and saw nothing while no replica served. The leader of a pushed source now checks again. Once its replay
finds all tables complete, it closes the epoch, lets replay reach the log's last transaction, and appends Finish only if they still are. Otherwise the sender continues, and
the check repeats. The statement then fails with `55000` and says so, because a warning would let a script go on to remove the sender.

**Rejected.** Clearing the catalog's flag again would undo one statement of a committed transaction, and race with a leader that has the older catalog. Refusing a
`load_begin` after the flag does not cover an update that finds no row, which only replay knows.

**Tests.** `FinishTest.pushedSourceCannotBeFinishedWhileATableIsMissingData`, and `FinishRaceTest`.

**Cost.** `FINISH` takes up to about 0.2 s longer, and needs the leader's replica. A backup waits for a pending one.
