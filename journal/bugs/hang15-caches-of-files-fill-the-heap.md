# HANG15: statements failed while evictable caches filled the heap

**Found by** a review of `HeapShare`, after `stress/random_schema_load.py --seed 5001` had failed with `53200` at 310 of 384 MiB. That failure has not recurred, so its cause is unproven.

**Cause.** The shares fill the 80% of the heap at which statements fail. Footers, dictionaries, pinned files and metadata come on top. The first two take up to a fifth of the heap, and can be read again, but nothing asked them to.

**Fix.** Before a statement fails, both caches shrink to a quarter of their limits for a minute, and the heap is collected again. They also do when 90% of the heap survives a collection, which needs no statement.

**What remains.** The bounds still do not fit together. At `1g`, those that cannot evict add up to about the whole heap, if metadata is at its limit too. No run has reached that.
Fixed shares for all four were rejected: metadata would get less than 0.5.0 has admitted, so such data would not open.
In `stress/metadata_near_its_limit.py --case outage`, 22,000 filled tables took the live heap to 184 of 384 MiB. An S3 outage under load raised it to 217 MiB before the senders stalled, and the node caught up.
That run had no pins, cached aggregates or wide definitions.

**A replica that was down.** `--case returning_replica` shows that one [stops on its return](hang14-connector-fills-a-followers-heap.md): two of the node's eight did, and it stayed unready.
All three nodes answered at a new snapshot. To prevent it, the other nodes would have to stop ingest for a node that is down.

An attempt let restores and replay use all shares, 243 MiB instead of 165. With 5,000 tables instead of 4,000, the node then became ready, but its live heap was 282 MiB while idle,
and a `count(DISTINCT)` of a million values failed with `53200`. It was dropped: it only moves the threshold, and risks the whole node's heap to keep a replica whose peer serves.

**Cost.** A statement at the limit waits for a second collection, and footers are read more often for a minute.

**Tests.** `HeapGuardTest.shrinksTheCachesBeforeAStatementFails` and `FooterBudgetTest`. The path without a statement has none.
