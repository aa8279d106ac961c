# C20: a fragment's failure after 1 GiB ended its query, and a gateway's stalled disk hung its own

**Found by** a review of the documented limits, by reading. Neither has a script.

**Causes.** The gateway held 1 GiB of a join's rows, and then passed them on without a record, so no replica could continue. A thread in a disk call
cannot be interrupted, and only fragments were watched.

**Fix.** Beyond the held rows, `DeliveredRows` spills a 128-bit fingerprint of each row. After a failure, the fragment runs again into a spill file,
and its rows are matched with those. If every delivered row has a match, the others follow. Otherwise, as with `random()`, the query fails with `40001`.

A query that is blocked on a gateway whose disk has not synced for 10 s fails with `58030`, and names the remedy. Its state is on that disk, so it cannot move.

**Rejected.** Holding everything delays a cursor's first row without a bound. Passing rows on before all are matched could repeat a row that changed.

**Left.** A cursor that opens on the small side of a partition has its snapshot only there, and ends if that replica fails. The other side would have
to keep a checkpoint for leases that it cannot know. That is not built.

**Tests.** `UnheldFragmentTest` and `StalledDiskTest.blockedGatewayFailsItsQueryButNotAnIdleCursor`.

**Cost.** For results over 1 GiB, one SHA-256 and 24 bytes of spill space per row. A disk stall of over 10 s fails queries that used to wait.
