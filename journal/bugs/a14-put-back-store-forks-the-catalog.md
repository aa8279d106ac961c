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
not wait, since it cannot be told from the first node of a drill; [H300](h300-empty-node-ends-the-wait-on-a-copy.md) narrowed that.

**Test.** `NodeRegistrationTest.staleNodeOnACopyWaitsForTheNewerCatalog`.

**Cost.** After a put-back, no node accepts SQL until a majority has started.

## A node that starts after the majority

A test of that fix let one node write a version alone and start last (`tools/repro/operator/put_back_store_locks_out_the_last_stopped_node.py`).
If the new incarnation has changed no definition since the fork, the late node now stores its own as the next version, which equals running its DDL
then (`CatalogMerge`). It does so only if the disks and an address show a put-back and not a drill. Discarding its version would lose confirmed DDL.

**Test.** `LateArrivalTest`. **Cost.** One more read of the catalog at each start.

## A node that starts after DDL or a recovery

That node was still refused once the copy had used an id (`--ddl-on-copy`, and `tools/repro/operator/late_node_joins_a_recovered_copy.py`).
So was a node with no newer catalog, if `admin recover --lost-nodes` had named it, which that command demands.

**Fix.** The majority stores the catalog at the fork (`ForkRecords`), and the late node runs a three-way merge (`DefinitionMerge`). Its new
objects get unused ids. That is safe for a table only if it has no saved rows, so the record is written only if the nodes that arrived with their
disks are a majority. A second record keeps another late node from repeating the merge. If the two sides changed the same or dependent definitions,
or gave one id to two tables, or the late node's new source needs another id, it is refused with a list of its changes. The script's `--conflict` runs that remedy.
So is a node that has dropped a table, a column or a source ([H301](h301-late-drop-discards-saved-rows.md)).

**Rejected.** Reserving a range of ids at the fork needs no renumbering. But a node takes an unknown id below its catalog's next one for a
dropped table, so it would skip that table's rows until it had loaded the merge.

## A copy that is put back in place

A copy with the same inode or S3 prefix skipped the wait for a majority. A node that finds an older catalog than its own now records that in
`probes/rollback` before it repairs the store, and all starting nodes wait as on another copy. The incarnation stays, so no PostgreSQL source pauses.

**Left.** If none of the first nodes is newer than such a copy, they cannot tell it from a restart. A later node with a newer catalog is then refused
once they have written a version (`--in-place --ddl-on-copy`). Merging without that evidence would also merge the DDL of an undetected clone.

**Tests.** `PutBackStoreTest`, `CatalogMergeTest`. **Cost.** Two more reads at each start, and up to one catalog object per late node after a put-back.

**Later.** [J10](j10-file-time-orders-a-late-drop.md) deleted the merge and its tests.
