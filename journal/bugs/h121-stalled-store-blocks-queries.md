# H121: one node's stalled S3 blocked the uncached queries of all gateways

Found by an independent test of the core. Script: `tools/repro/storage/stalled_store_blocks_query.py`.

**Cause.** A download fails only after four attempts of 20 s, and its fragment answers polls meanwhile. So the gateway never tried the other replica.

**Fix.** As with a stalled disk, a fragment moves if it has used no CPU time for 3 s, and none of its node's downloads has ended in that time.
Failing the download itself was rejected, because a query now survives a pause of the whole store.

An independent reading of the fix showed that occasional stalls on every replica would restart a long aggregate without end. So a snapshot's
fragments leave each node only once.

**Tests.** `StalledDiskTest`: `fragmentMovesWhileItsDownloadIsStalled` and `fragmentLeavesEachNodeOnceWhileAllDownloadsAreStalled`.

**Cost.** Each such query takes 3 s longer than on a healthy cluster. A gateway still waits for the downloads of its own replicas.
