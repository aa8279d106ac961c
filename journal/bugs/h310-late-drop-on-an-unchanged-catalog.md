# H310: a late node's `DROP TABLE` discarded saved rows if the others had not changed the catalog

**Found by** an independent test of the fix of [H301](h301-late-drop-discards-saved-rows.md): `tools/repro/operator/late_drop_on_unchanged_catalog.py`. Release 0.3.0 has it too.

**How it showed.** A gateway dropped a table alone. A copy was put back in place, and the data nodes saved 1,000 more rows. The table vanished when the gateway started.

**Cause.** The store's catalog was an ancestor of the gateway's, which it therefore stored as a repair, without a merge's checks.

**Fix.** Each node records the time and the catalog version of its start in the store. A repair that drops a table, a column or a source is refused if a majority
has started without it after the node wrote its own catalog. The message says how to keep the data, and how to drop it.

**Rejected.** A catalog version for each start would let one stale node lock out the others. A probe for running nodes misses those that have stopped again.

**Assumes** that the clocks differ by less than the put-back took, and that the local catalog keeps its modification time.

**Test.** `PutBackStoreTest.dropIsNotRestoredAfterAMajorityHasRunWithoutIt`.

**Cost.** One deletion and one put at each start, and the new object `probes/start-NODE_ID`.

**Later.** [J10](j10-file-time-orders-a-late-drop.md) replaced this comparison of times and its test.
