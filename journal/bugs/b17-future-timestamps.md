# B17: future timestamps in the WAL

An independent test of the PostgreSQL connector set the server's clock an hour ahead for one second, which stopped the source for an hour
(tools/repro/postgres/corrected_clock_stops_source.py). A later test committed with a replication origin's timestamp 3 s ahead, after which
`min_snapshot_timestamp` missed commits (tools/repro/postgres/origin_timestamp_hides_later_commits.py).

## Cause

The connector took each timestamp in the WAL for the server's right time.

## Fix

A message cannot be newer than the time at which the server sent it, which each frame carries. `StreamApplier` replaces such a timestamp, and that
of each transaction with an origin, by the previous one. The server's present time was rejected as the replacement, because it would advance the
watermark past a backlog. A clock that is ahead now is still an error, also where a catalog reading uses it.

## Test and cost

`UnusualChangeTest.futureTimestampInTheWalNeitherStopsTheSourceNorAdvancesItsWatermark`; only the script changes a real clock. A transaction with an origin
is dated up to one heartbeat early. A wrong time that has passed when the mirror reads it cannot be recognized.
