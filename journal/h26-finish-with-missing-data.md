# H26: FINISH made a table that was missing data unreadable for good

Found by an independent test of the core. Script: `tools/repro/definitions/finish_with_missing_data_blocks_table.py`.

**How it showed.** A pushed source's partial update had found no row, so the table waited for a truncate or a reload. `FINISH` succeeded, and the
source could then send neither.

**Cause and fix.** [B14](b9-b14-finish.md) refused a pushed source, and `FINISH FORCE`, only during a load. A table that is missing data now counts too.

**Left.** The check reads a replica's state, so it misses a load or such an update that arrives at the same time
(`tools/repro/definitions/finish_races_with_sender.py`). Ordering the two needs a FINISH that the log can refuse, which is not built.

**Test.** `FinishTest.pushedSourceCannotBeFinishedWhileATableIsMissingData`. **Cost.** None.
