# One node's stalled disk hung the spilling queries of all gateways

**Found by** an independent test of the log: `tools/repro/log/stalled_disk_blocks_spilling_query.py`.

**How it showed.** With node 2's data directory frozen, a window query on node 1 ran into its timeout, and so did its retries.

**Cause.** The fragment blocked in a spill write, while its node kept answering polls. A gateway gave up only on a silent node.

**Fix.** When a fragment has used no CPU time for 1 s although its gateway accepts results, its node times a synced write of one
byte (`DiskProbe`). If that takes 2 s, it fails such fragments as unavailable, provided that other replicas have their snapshot. This
also covers stalled reads, and fragments that wait for the slots of blocked ones.

**Rejected.** Reporting the replica as not serving helps no running fragment, and refuses queries that need no disk when it is the
last replica. The age of the log's current write shows nothing on a node that ingests nothing.

**Test.** `StalledDiskTest`.

**Cost.** During a stall, the first such query takes 3 s longer, and later ones 1 s. A node whose fragments wait for other reasons
syncs one byte every 2 s. A query whose gateway has the stalled disk still waits for it.
