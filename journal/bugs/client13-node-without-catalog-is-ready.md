# CLIENT13: a node that refused every login passed its health checks

**Found by** an independent test of operations. After its disk had filled and the catalog had changed, a node refused all logins with `55000`, while `/health/ready` and `/health/warm` returned 200. So a load balancer kept it.

**Cause.** The checks looked only at the node's replicas.

**Fix.** Both return 503 if the node cannot adopt the stored catalog, and cannot confirm its own within 500 ms (`CatalogPropagator.isOutdated`). They pass again once it has saved the catalog.

**Rejected.** Failing for every unsaved version: if all disks are full, the nodes confirm each other's catalog and still answer, and a load balancer would remove them all.

**Tests.** `CatalogConfirmationTest.nodeThatCannotSaveItsStoredCommitConfirmsNoOlderVersion` and `operator/node_without_catalog_is_ready.py`.
