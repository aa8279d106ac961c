# HANG13: a cursor's remote fragment escaped `max_execution_time`

**Found by** reading the fix of HANG11. While a gateway waited for its client, a fragment on another node could compute until its window was full. One that outputs nothing never ended.

**Cause.** The gateway counted the time of a cursor only while its own threads ran.

**Fix.** It also counts each tick with a [cost report](hang12-many-roles-overload-admission.md) of a fragment, and resets the count only after 2 s without one. That needs feature level 4.

**Cost.** A cursor can stay in `system.queries` for 2 s after its last fragment has stopped.

**Test.** `UnderestimatedQueryTest.remoteComputationCountsWhileTheGatewayWaitsForItsClient`.
