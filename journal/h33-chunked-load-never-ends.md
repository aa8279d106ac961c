# H33: a load in chunks never ended while keys were updated

**Found by** an independent test of the fix of B20: `tools/repro/postgres/resumed_load_fails_on_large_values.py`.

**Cause.** An update that moves a row into the saved chunks must insert it, but the stream omits its unchanged TOAST values. The table failed,
and was loaded in chunks again, with the same result.

**Fix.** After that failure, the next load uses one snapshot, as in 0.3.0.

**Test.** `InterruptedLoadTest.loadEndsWhileRowsWithLargeValuesMoveIntoItsSavedChunks`.

**Cost.** Such a table's load does not resume after an interruption.
