# H136: stopped gateways and an outage of the store stopped ingest on healthy nodes

**Found by** an independent test of [the lease for ingest](ingest-on-an-isolated-node.md): `tools/repro/operator/stopped_gateways_stop_ingest_in_outage.py`.

**How it showed.** Three gateways beside three data nodes were stopped, and then S3 failed. The data nodes saved nothing and refused logins.

**Cause and fix.** The majority that confirms rights counted every node of the catalog. It now omits gateways, and drained nodes that hold no source.
A revocation counts the same nodes.

**Test.** `CatalogConfirmationTest.stoppedGatewaysAndDrainedNodesDoNotCountInAnOutageOfTheStore`.

**Cost.** Running gateways no longer make up for stopped data nodes.
