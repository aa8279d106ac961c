# H153: a query said that a source had sent nothing after its transaction was saved

**Found by** a test run on saturated cores, once, directly after `ingest` had exited. It has no script, and that run was not reproduced.

**Cause,** by reading. A leader that is still restoring acknowledges without replay, and the other replica can be slow. A query waited only 250 ms for a replica without a watermark.

**Fix.** If any member reports a saved transaction, the query waits 10 s, as for a recovering replica, and its error names the replay. It still gives up after 250 ms if the
reports of all members are that late.

**Test.** `SnapshotRulesTest.waitsForTheReplayOfASavedFirstTransaction`. **Cost.** None.
