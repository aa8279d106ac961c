# HANG40: a cluster without sources kept a drained, dead node

- **Found by** an independent test of the operator's procedures.
- **Symptom.** After the last `DROP SOURCE`, a killed and drained node stayed in `system.nodes`, and `VACUUM FULL` waited for it.
- **Cause.** The balancer removed no node while there was no source.
- **Fix.** That exemption covers only nodes that can hold a replica.
- **Cost.** None.
- **Test.** `NodeRemovalTest.drainedOrGatewayOnlyHalfLeavesTheCatalogAndTheFeatureLevelRises`, and `operator/cluster_without_sources_keeps_dead_node.py`.
