# A14: after a copy of the store was put back, a stale node forked the catalog

**Found by** an independent test of the operator's tools: `tools/repro/operator/put_back_store_forks_the_catalog.py`.

**How it showed.** Node 1 had missed a `CREATE TABLE`, and started first on the copy. The two nodes with the current catalog
and logs then refused to start, and their message said to empty their data directories.

**Cause.** A node that found a copy wrote a new incarnation after 8 s alone, under a version number that the others had used.

**Fix.** Each node that finds a copy records its arrival in the store, after it has stored its own catalog if that is newer.
A node with its registered disk writes nothing until the absent nodes are no majority, of the cluster or of any source. A
lost node arrives with an empty disk. The message for a fork now gives a remedy that loses nothing.

**Rejected.** Waiting for all nodes would stop a cluster that has lost one, and operators who start nodes one by one. Merging
the two histories is unsafe, because the stale node has already acted on its own. A node with an empty or copied disk does
not wait, since it cannot be told from the first node of a drill.

**Test.** `NodeRegistrationTest.staleNodeOnACopyWaitsForTheNewerCatalog`.

**Cost.** After a put-back, no node accepts SQL until a majority has started.

## A node that starts after the majority

A test of that fix let one node write a version alone and start last (`tools/repro/operator/put_back_store_locks_out_the_last_stopped_node.py`).
If the new incarnation has changed no definition since the fork, the late node now stores its own as the next version, which equals running its DDL
then (`CatalogMerge`). It does so only if the disks and an address show a put-back and not a drill. Discarding its version would lose confirmed DDL.

It is still refused after DDL or `admin recover` on the copy, because both sides may have used the same ids, and if the copy has kept its incarnation.
**Test.** `LateArrivalTest`. **Cost.** One more read of the catalog at each start.
