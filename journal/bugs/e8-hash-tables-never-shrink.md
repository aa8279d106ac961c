# E8: the hash tables of many small tables never shrank

**Found by** an independent test of replay and storage, with `tools/repro/storage/hash_pages_of_many_tables.py`.

**Symptom.** After 2,200 tables had been loaded with 1,600 rows each, the hash tables stayed above storage's budget, and replay fell
behind at 500 changes a second.

**Cause.** `RecentKeyTable` merged pages but never shrank or freed its last one, of up to 64 KiB.

**Fix.** The sweep shrinks the last page to its uncovered keys, or frees it. Deletions start a sweep too, as only a new run did before.
When hash tables alone take 65% of the budget, runs take tables of any size above a 512th of the usual one. A restore follows the same
thresholds; it used to fill hash tables without regard to the budget.

**Tests.** `ManyTablesMemoryTest.freesTheHashTablesOfManySmallTables`.

**Cost.** More small index runs when thousands of tables are loaded.
