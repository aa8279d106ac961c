# J18: a node that was paused through a put-back answered from its discarded catalog

**Found by** an independent test of [the first fix](j18-paused-node-restores-its-drop.md), in 1 of 3 runs. `tools/repro/operator/paused_node_answers_from_discarded_catalog.py`
sends the query during the pause, so that it runs before the node's next check of the store.

**Cause.** The 3 s [lease on the catalog](f2-revoke-misses-paused-node.md) had expired, but three paths did not notice.

| Path | Fix |
| --- | --- |
| A superuser without a password needed no lease, because it protected only rights. | Every role needs it. |
| A read renewed the lease if the store had no *next* version, which an older copy has not either. | After 2 s without a successful read, the node first compares its own version with the store's. A conflict refuses all statements until the node has stopped. |
| Without the store, peers with a lower version, or another one of the same number, renewed it. | A peer counts only with the same version. At feature level 3 its reply has that version's id. |

Comparing the versions at every poll was rejected: it reads the whole catalog once a second on every node.

A majority that was paused together, and then cannot reach the store, still confirms itself. Nothing distinguishes that from an outage of the store.

**Tests.** The script, also with `--finish`, and `CatalogConfirmationTest.nodeThatWasPausedThroughAPutBackConfirmsNothing`. With the fix the catalog simulation met 4 takeovers in its 100 seeds,
and requires 5, so a quarter of its runs have another round of replacements.
