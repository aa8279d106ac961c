# H124: a snapshot of a lagging source was pinned on only one replica

**Found by** an independent test of the core: `tools/repro/log/lagging_staged_source_loses_snapshot.py`.

**How it showed.** A transaction on a staged source with old timestamps failed with `40001` when one replica was killed.

**Cause.** The horizon's 500 ms of grace let a lease reach both replicas. The cluster's horizon was above this source's watermark, so each store's horizon was
its own watermark, and the faster replica refused the lease. An active source below the horizon had the same fault.

**Fix.** `HorizonGrace` also limits such a replica's horizon to its source's watermark of 500 ms ago.

**Rejected.** Requiring both replicas to accept the lease would make queries retry for as long as the source advances.

**Test.** `LaggingSourceTest`. **Cost.** Such a source keeps 500 ms of history, like any other.
