# HANG32: one node's stalled S3 blocked the queries of all gateways

- **Found by** an independent test of the cluster under overlapping faults.
- **Symptom.** S3 stalled for one node, whose clients read writable tables. Cached aggregates through healthy gateways then timed out. So did a query of a named snapshot, with no client on that node.
- **Cause.** Only the download of a range gave up the thread's slot and counted for the stall monitor. The request that opens an object did neither, so it kept the slots for 80 s, also after a
  cancellation, and the fragments behind it never moved. No wait for S3 could be cancelled. The snapshot had another cause than the report guessed: once both replicas had twice answered that they
  were opening it, their failure counts were equal, and the placement chose the stalled one for good.
- **Fix.** Every read passes `S3Bucket.callRead`, which counts it as a download. For a query, `DetachedTransfers` runs it, and any wait for another thread's download, on a virtual thread, while the
  query waits without a slot and can be cancelled. Only a successful download counts as progress. Replicas that open a checkpoint are asked in turn.
  A directory store's reads, and replay's downloads that a query waits for, pass no monitor. So a fragment that has been blocked for 3 s also moves, once, while the catalog's poll of the store is overdue or fails.
- **Rejected.** Interrupting the request at the cancellation: each hedge would discard a download and its connection, and the monitor would lose the request that shows the stall. It is interrupted 30 s later.
  Polling with `ThreadBudget.checkCancellation`, which accounts for CPU time, so that the fragment would not count as blocked.
- **Cost.** Two thread switches for each cache miss of a query. Not measured.
- **Test.** `StalledStoreRequestTest`, `RestoringReplicaTest`, `StalledDiskTest.blockedScanMovesWhileTheStoreIsUnavailable`, and `storage/stalled_table_file_blocks_other_gateways.py`, also with `--snapshot`.
