# H102: a restore took quadratic time in the number of dropped tables

**Found by** an independent tester's reading of the code. It has no script.

**How it showed.** In a storage test, restoring a checkpoint with 5,000 dropped tables allocated 500 MB.

**Cause.** Each drop copied the set of all dropped ids, and a restore repeats every drop.

**Fix.** One map gives the source version at which each table was dropped, and a pin compares that with its own.

**Rejected.** Forgetting old ids would let a query with an old definition read a dropped table as empty. So each dropped table still
takes one map entry per replica, and its id in each manifest.

**Test.** `RepeatedRemovalTest.restoresDroppedTablesWithLinearAllocation`.

**Cost.** None.
