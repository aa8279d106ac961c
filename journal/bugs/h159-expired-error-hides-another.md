# H159: an expired replay error hid a checkpoint error

**Found by** an independent reading of the fix of [H212](h212-outdated-replay-error.md). It has no script.

**How it showed.** While a restored leader caught up, `system.sources.error` was null although it could write no checkpoint.

**Cause.** The report chose the replay error whenever one was recorded, also after that had expired.

**Fix.** It falls back to the checkpoint error.

**Test.** `ReplayErrorTest.expiredErrorDoesNotHideACheckpointError`. **Cost.** None.
