# A21: healthy sources stayed in state `error` after a copy of the store was put back

**Found by** an independent test of the operator's tools: `tools/repro/operator/put_back_store_leaves_source_in_error.py`.

**How it showed.** After `admin recover --from-checkpoint`, answers were exact, but `system.sources` reported a failed replay
without end.

**Cause.** The recovery took the serving role from a node whose restore had failed. Only a successful restore cleared that
error, and the node tried none again.

**Fix.** A member that has no replay and is not assigned to serve clears its replay error.

**Test.** `DroppedAndMovedSourceTest.memberThatNoLongerServesForgetsItsReplayError`.

**Cost.** None.
