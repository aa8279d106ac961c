# H10, H12, H14: nodes that never left the catalog, and a feature level that never rose

**Found by** an independent test of the operator's tools. The scripts are in `tools/repro/operator/`.

| Script | How it showed | Cause | Fix |
| --- | --- | --- | --- |
| `drained_nodes_never_leave_the_catalog.py` | Three of six nodes were drained and stopped, and stayed in the catalog. In the next outage of the object store the others were no majority, and refused all queries. | The balancer removed nodes only while it reached a majority of all, the stopped ones included. | Silent nodes that are drained or gateway-only do not count, and a drained one is removed without a majority. |
| `drain_keeps_snapshot_of_dead_gateway.py` | `admin drain` of a dead gateway-only node left its snapshot pinned. | Such a node is always draining, so the command changed nothing. | The command removes it from the catalog if it does not answer. |
| `feature_level_stays_after_drain.py` | The last 0.3.0 node was drained instead of upgraded, and the fixes of feature level 2 stayed off. | Only a node's start computed the level. | The balancer raises it too, and the running nodes then bind the stored views. |

**Rejected.** Computing the level in every removal of a node would raise it while a restore removes all of them. A second draining flag for gateways needs a catalog field.

**Left.** Stopped nodes still count for the majority that confirms the catalog during the two minutes before their removal.

**Tests.** `NodeRemovalTest` and `GatewayDrainTest`. No test covers the binding of views after a drain.

**Cost.** Draining a gateway-only node takes up to 3 s longer. A last 0.3.0 node that is silent until the balancer removes it must be upgraded before it returns.
