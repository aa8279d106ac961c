# All nodes were ready while sources had one copy of their log

**Found by** an independent test of the operator's tools: `tools/repro/operator/ready_nodes_with_one_log_copy.py`.

**How it showed.** One node with 24 sources got two more. All three were ready while 16 sources had only the first, so the first step
of a rolling restart failed every query.

**Cause.** Readiness compared the voters with the placement, which grows by two replicas per node at a time.

**Fix.** `/health/ready` is 503 on a node that could hold a replica which a source lacks (`ReplicaShortage`).

**Rejected.** Making the existing members wait for the count of eligible nodes would leave a working one-node cluster unready for good
after a second node registers and dies. Waiting for the full `serving-replicas` count would make all nodes unready when it is raised.

**Test.** `MovePlannerTest.addedNodesAreNeededUntilEverySourceCanLoseANode` checks the rule, and the script the endpoint.

**Cost.** The second and third node of a cluster are ready later.
