# H223: frequent reloads while another source was silent stopped the nodes

**Found by** an independent test of the core. Script: `tools/repro/stress/frequent_reloads_exhaust_heap.py`, also with `--separate`.

**How it showed.** After about 2.5 million reloads of small tables, `1g` nodes ran out of heap, and again after a restart.

**Cause.** Each reload left a `TableEpoch` until the horizon passed it, even one equal to its predecessor. Epochs had no budget, and a listing's
estimated size did not count them, so one listing held those of all tables.

**Fix.** At feature level 2, a load that ends at the timestamp of its beginning leaves no epoch. Each other epoch reserves 1 KB of the metadata budget, so
senders wait until the horizon moves. Listings count their epochs.

**Rejected.** Counting epochs as used memory would refuse to restore existing checkpoints. Delaying only sources that are 10 s ahead of the horizon
still admitted a million epochs. Listings with only the new epochs need a new format.

**Tests.** `RepeatedRemovalTest.listingsDoNotGrowWithReloadsInsideTransactions` and `MetadataBudgetTest.stateChangesAboveTheHorizonDelayBatchesWithoutRows`.

**Cost.** At the budget's limit, deletions and truncations of a table with over 16 epochs wait too. A changed table's listing still repeats all its epochs.
