# C6: keys that an earlier release stored twice were returned twice

**Found by** rereading the manual, which listed it as an assumption. Releases before 0.4.0 [compared `citext` and array keys as text](c6-keys-compared-as-text.md), so an update
in another spelling left two rows.

**Fix.** A pin reports `DUPLICATE_KEYS`, and the query fails with `55000`. `DuplicateKeyCheck` merges the index runs, which are sorted by the hash of the folded key, and reads only the keys
of visible rows that share a hash. Replay adds no duplicate, so one clean result holds until the store is opened again.

| Option | Result |
| --- | --- |
| Check when the comparison changes | Misses every table that 0.4.0 has already switched. |
| Keep the newest row | Deletes saved rows, and hides the evidence that the source's deletes were missed too. |
| Check during each restore | Delays every start, also for tables that nobody reads. |
| Check at the first query of each store | Chosen. It needs no new format. A table that has duplicates is searched by each query, until the first one. |

A missed delete that left no second row cannot be detected, so the changelog's upgrade step remains.

**Tests.** `KeyEqualityTest`, and `tools/repro/storage/upgrade_rebuilds_key_index.py` with 1.2 million rows of release 0.3.0.
