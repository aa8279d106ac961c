# H120: `ingest` stalled at the first DDL after all its nodes were replaced

Found by an independent test of the core. Script: `tools/repro/clients/ingest_forgets_replacement_nodes.py`.

The sender followed its source to three new nodes. After an `ALTER TABLE` it saved nothing for 5 minutes, and exited.

**Cause.** The client has two lists of addresses. Sessions updated only the one for batches, and definitions were requested from the other.

**Fix.** Each directory updates both. The node that answered last is asked first, so a dead address costs its 3 s timeout once.

**Tests.** `IngestClientTest`: `descriptionComesFromANodeThatOnlyASessionHasAdvertised` and `nodeThatHasAnsweredIsAskedFirst`. **Cost.** None.
