# H132: `DROP ROLE` succeeded, and the role kept reading across a partition

**Found by** an independent test of the operator's tools: `tools/repro/operator/revoke_misses_majority_without_store.py`.

**How it showed.** Node 1 and the object store were on one side, and nodes 2 and 3 on the other. 15 s after `DROP ROLE` had succeeded on node 1, the role read new rows on node 2.

**Cause.** Without the store, a majority of the nodes confirm each other's rights. A commit needs only the store, so the two need not intersect.

**Fix.** A transaction that removes a right succeeds only once the nodes that may lack it are no majority, and their leases have ended. A node counts if it
has acknowledged the version, has answered two probes through the store, or refuses connections, since it reads the store when it starts. After 10 s the
statement fails with `08007` and names the nodes. So does its repetition. No message can reach those nodes, so they keep the old rights meanwhile.

**Rejected.** Refusing before the commit would also leave the right on the reachable nodes, and after the partition. Requiring all nodes for a lease would stop
queries in an outage of the store with one node down.

**Left.** A firewall that rejects connections looks like a stopped node.

**Test.** `CatalogConfirmationTest.revocationFailsWhileAMajorityMayLackIt`.

**Cost.** A revocation takes 3 s longer while a majority is stopped, and fails while one is paused.
