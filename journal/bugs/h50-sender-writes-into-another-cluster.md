# H50: a running sender wrote into another cluster

**Found by** following a lead of an independent test: `tools/repro/log/sender_writes_into_another_cluster.py`.

**How it showed.** A new cluster started at the address of a stopped one. An `ingest` process for `shard_1` reconnected, saved its transaction
in the new cluster's source `billing`, and exited 0.

**Cause.** A session checked only the node's id. Messages name sources and tables by id, and a restored copy has the same ids too.

**Fix.** A node's directory names the cluster's incarnation. The client refuses sessions of another one, and a sender that then has no epoch for
2 s fails with `55000`. `openSource` and `describeCluster` move a client to another cluster only if that answers at a configured address and no node
of its own does. The earlier writers then fail.

**Rejected.** Following a copy with the same cluster id: a sender cannot tell a replacement from a drill, whose acknowledgements the original lacks.

**Test.** `IngestClientTest.senderRefusesASessionWithAnotherCluster` and `descriptionDoesNotComeFromAnotherClusterWithANewerCatalog`.

**Cost.** Senders must be started again after the cluster has moved to a copy of its object store. Senders of 0.3.0 do not check.
