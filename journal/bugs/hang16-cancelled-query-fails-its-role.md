# HANG16: a cancelled query's memory failed its role's next one

**Found by** reading, after an independent test saw more `53200` than in 0.5.0 while every node's S3 requests were stalled.

**Cause.** Since [HANG5](hang5-gateway-waits-for-own-store.md), a query that waits for a stalled download starts again. Its first attempt stays blocked and keeps its memory, which counted against its role. A role above its own limit fails at once.

**Fix.** A request that would fit without its role's cancelled queries waits for them.

**Not shown on processes.** With rows of 8 KB on `1g` nodes, 4 or 12 concurrent scans of one role exceeded its limit without any stall too, before and after the fix. So the link to that test is unproven.

**Cost.** Such a request waits, for at most 10 minutes, where it failed.

**Test.** `RoleSharingTest.queryWaitsForACancelledOneOfItsOwnRole`.
