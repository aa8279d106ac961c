# A node with a new S3 endpoint stopped the nodes that had lost the old one

**Found by** an independent test of the operator's tools: `tools/repro/operator/new_endpoint_during_outage_stops_all_nodes.py`.

**How it showed.** During an outage of the endpoint, one node was restarted with a second endpoint of the same bucket. It started
a new incarnation in the live store, and the others exited when their endpoint was back.

**Cause.** A new name for the store and 8 s without an answer to the probe counted as a copy. The wait for a majority that
[A14](a14-put-back-store-forks-the-catalog.md) added covers one node of three, but not two of three, or one of two.

**Fix.** A node that has its registered address also waits while the peer port of a node that has not arrived is open.

**Rejected.** Taking an open port as proof of the same store would split one cluster over a store and its copy.

**Test.** `NodeRegistrationTest.newNameOfTheStoreWaitsForARunningNodeThatCannotAnswer`.

**Cost.** That node does not start until the outage ends. Restarting all nodes with the new endpoint still makes a new incarnation.
