# H154: a cluster that moved to a copy of its store forgot its drained nodes

**Found by** reading `NodeRegistration`. It has no script.

**Cause.** A new incarnation removes all nodes from the catalog, because their addresses are the original's. A drained node then registered
as an ordinary one, to which the balancer would give replicas again.

**Fix.** The drained ids are first recorded in the store. A node that returns with its disk stays drained, and deletes its record.

**Rejected.** Keeping those nodes in the catalog would let the copy contact the original's.

**Test.** `NodeRegistrationTest.drainedNodeStaysDrainedOnACopyOfTheStore`. **Cost.** One read at each start.
