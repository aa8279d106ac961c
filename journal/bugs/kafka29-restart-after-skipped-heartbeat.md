# KAFKA29: a restart after a skipped heartbeat stopped the source

**Found by** an independent test of the fix of [KAFKA26](kafka26-new-table-lacks-rows.md). The source reported a restore, and asked for a new snapshot.

**Cause.** After a skipped heartbeat, the next ones prove nothing until one has a report. The checkpoint kept the token from before the gap, but its offset in the message topic moved on, so the next session met a token that it could not link.

**Fix.** The checkpoint's link has its own record's offset, and the heartbeats are read again from there.

**Test.** `kafka/restart_after_skipped_heartbeat_stops_source.py`.
