# F2: `REVOKE` silently missed a paused node

Found by an independent test of access control. Script: `tools/repro/definitions/revoke_misses_paused_node.py`.

**Cause.** The announcement gave up after 1 s, and a node applied the rights in its catalog however old that was.

**Fix.** Rights are leased. A node answers only if a read of the store that began within 3 s, or in an outage of the store a majority
of the nodes, has confirmed its catalog. A statement that removes a right waits until every node has it or the lease has passed.
Peers are asked with a message that 0.3.0 already acknowledges. The store alone would not do, since queries must survive its outage.

[H132](h132-revocation-misses-a-majority.md) covers a writer that is cut off from a majority which has also lost the store.

**Test.** `CatalogConfirmationTest`.

**Cost.** A revocation takes up to 4 s while a node is down. A node that is cut off from everything refuses queries.
