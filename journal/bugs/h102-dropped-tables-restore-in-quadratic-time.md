# H102: a restore took quadratic time in the number of dropped tables

**Found by** an independent tester's reading of the code. It has no script.

**How it showed.** In a storage test, restoring a checkpoint with 5,000 dropped tables allocated 500 MB.

**Cause.** Each drop copied the set of all dropped ids, and a restore repeats every drop.

**Fix.** One map gives the source version at which each table was dropped, and a pin compares that with its own.

**The ids stayed for ever.** Each dropped table kept a map entry and a slot per replica, and its id in each manifest, because a query with an
old definition must not read it as empty. But a log defines tables in the order of their ids, so every undefined table up to the highest dropped id is
dropped. At feature level 2, a replica frees the entry and the slot once no pin is older, and a manifest lists only that id and the dropped
tables that its chain of listings still has.

**Dropping 2,000 tables caused 6 to 14 s of lag.** A drop created a store of 4 KB for each empty table, only to retain it for leases, and each
creation and removal copied the list of all tables. An empty table now stays empty, and the list is copied when it is next read.

**Tests.** `RepeatedRemovalTest.restoresDroppedTablesWithLinearAllocation` and `manifestsDoNotGrowWithDroppedTables`, and
`MetadataBudgetTest.dropsEmptyTablesWithoutAllocatingStores`.

**Cost.** One set entry per defined table and replica.
