# H33: a load in chunks never ended while keys were updated

**Found by** an independent test of the fix of B20: `tools/repro/postgres/resumed_load_fails_on_large_values.py`.

**Cause.** An update that moves a row into the saved chunks must insert it, but the stream omits its unchanged TOAST values. The table failed,
and was loaded in chunks again, with the same result.

**Fix.** The row is inserted with NULL for those values, and the state follows its key. `RowCompleter` reads it again under the next chunk's snapshot, and the load ends when no such row is left.
Reading the source's current row at once would be wrong, because another row can have the key by then.

Each such transaction writes the state. So above 128 of them per chunk or 16,384 rows, or if a row's key changes during each of 100 rounds, the next load uses one snapshot, as in 0.3.0.

**Tests.** `InterruptedLoadTest.loadEndsWhileRowsWithLargeValuesMoveIntoItsSavedChunks` and `loadResumesWhileTheKeysOfRowsWithLargeValuesChange`.

**Cost.** One write to the object store per such transaction, while the stream waits.

**Open.** Above those limits the load restarts after each interruption: `interrupted_load_never_ends.py --case changing_keys`. No fix was tried. Without the limits, the stream would wait for the object store in each such transaction.
