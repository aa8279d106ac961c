# A plain write waited for the synchronous standby after a Relation message

`DdlPositionTest.commitThatWaitsForAStandbyIsMirroredUnlessItHasDdl` once ended with a statement timeout, and its logs were not kept. It passed
120 repetitions on a loaded machine, 60 of them on two cores. Ending the WAL sender before the waiting commit gave the same timeout at once.

The server describes a table again after each reconnection, as after a change of leader, and after a reset of its caches. `ChangeRouter` then waited
until that transaction was visible, to read any DDL before it. A commit that waits for a standby is not visible, so the snapshot stood still,
although the manual says so only of DDL. That this happened in the failed run is an inference.

| Option | Result |
| --- | --- |
| Run the test on one node | It hides one trigger, and leaves the stall. |
| Skip the wait if that transaction has no DDL lock | An earlier `ALTER PUBLICATION` or `ATTACH PARTITION` does not block writes, and can be invisible too. |
| Skip it if no transaction has a DDL lock, and read the catalog after the locks | Chosen. It adds round trips only where the connector would have waited. |

The test now also changes a table that the stream has not described.
