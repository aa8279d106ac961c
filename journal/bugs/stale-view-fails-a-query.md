# A gateway with a stale view failed queries

## Problem

In the promise check at full rate, plain queries failed within 80 ms with `55000`, "has not caught up with the other sources", although all nodes were up. No answer was wrong.
It happened during a pause of a leader, at a snapshot that was 12 s old.

## Cause

From the code and the record, not from a second run: the gateway chose its snapshot from watermarks older than the replicas' horizons. It then tried 20 times without waiting for a report.
If its own fragment had already buffered a row, it did not try again at all, although the client had seen none.

## Fix

Before the client's first row, the session waits up to 1 s for a newer snapshot and starts the statement again. After 5 s of that it returns the original error, because a source
can advance and still stay below a restored horizon. A query with `max_staleness` or `as_of_timestamp` fails at once, as before.

The first attempt waited between the 20 tries. Its test showed that a streamed scan never reaches that loop. `SnapshotRulesTest.waitsForReportsIfItsViewIsOlderThanAHorizon` has the case.

With eight clients on a gateway that was paused ten times for 3 s, release 0.4.0 failed 4 of 13,926 queries, with `40001`. The fixed build failed none of 13,740.
