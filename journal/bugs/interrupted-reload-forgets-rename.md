# An interrupted reload took a renamed column for a dropped one

**Found by** an intermittent failure of `SourceReplacementTest.renameWhileThePublicationIsDroppedIsFollowed` on a loaded machine: its view failed because the column counted as dropped.

**Cause.** A source that waits for its publication, or reloads, saves a position without an LSN. Only the session that did so knew that the server still had all applied DDL. After a lost connection
or a change of leader, the next session assumed a restored server, and so forgot the newest column's number ([H116](h116-reused-column-number.md)).

**Evidence.** Load alone did not reproduce it: 25 of 25 runs passed beside 16 busy processes on 4 cores, and none began a session at that position. Ending the connector's connections
during the wait gave the same error at once. What ended the session in the original failure is not known.

**Fix.** `StreamOpener` checks the history before it discards the position, and saves the result as the position's fingerprint: a hash of the server's system identifier, timeline and start time. Release 0.4.0 ignores
that value. Trusting every position without an LSN was rejected, because the server can be restored during the wait.

**Test.** The same test with `isInterrupted`.
