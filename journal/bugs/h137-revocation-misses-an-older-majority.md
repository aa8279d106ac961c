# H137: a revocation missed a majority if a node had joined during the partition

**Found by** an independent test of the fix of [H132](h132-revocation-misses-a-majority.md): `tools/repro/operator/revoke_misses_majority_of_older_catalog.py`.

**How it showed.** `DROP ROLE` succeeded, and the role kept reading on the two nodes that were cut off.

**Cause.** The writer counted them as two of four. In their own catalog they were two of three.

**Fix.** `VoterHistory` keeps each former set of voters until no majority of it can be outdated, and a revocation checks all of them. Removed nodes
count too, unless the operator has declared them lost. A node does not know the sets before its start, so it also takes any two voters that have been silent since for a majority.

**Left.** A writer that has restarted during the partition does not count nodes that were removed before, or a node that was alone in its catalog.

**Test.** `CatalogConfirmationTest.revocationCountsTheMajorityOfAnOlderCatalogUntilItIsDeclaredLost`.

**Cost.** On a node that started while two machines were unreachable, a revocation fails with `08007` until one returns or is removed.
A node that was cut off while a majority of its voters was removed, and their machines turned off, fails it until its restart.
