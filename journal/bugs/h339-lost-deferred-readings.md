# H339: a view failed if a stream behind a backfill reconnected

**Found by** an independent test of the fix of [H193](h193-forced-finish-behind-backfill.md): `tools/repro/postgres/view_fails_after_delayed_backfill.py`.

**Cause.** The deferred readings ended with the session, and the log lacked the added column. The next session saw only a dropped and a new column of one name.

**Fix.** The catalog's binding has the added column. If the new column numbers have no gap and one name differs, `ColumnMatcher` takes that for its rename.

**Test.** `ForcedFinishTest.viewFollowsABackfillWhoseDeferredReadingsAreLost`. **Cost.** None.
