# H29: each open transaction restored its own copy of a checkpoint

**Found by** an independent test of the core: `tools/repro/storage/restored_pins_exhaust_heap.py`.

**How it showed.** 100 transactions outlived a restart of their replicas, beside 1,000 tables. Each one's next query added about
4 MiB of heap. Queries failed with `53200` from about the 55th, and a node exited at about the 77th.

**Cause.** A replica restored all tables of a source for each leased timestamp, and kept them until the lease ended. An
`OutOfMemoryError` on the restore thread stopped the node.

**Fix.** Snapshots of one checkpoint share it, and a source restores one checkpoint at a time. Before a restore, it closes the least
recently read ones until two remain; their durable leases keep them in the object store. One that was read in the last second stays,
so that a query on several sources can collect all its pins. A restore that runs out of memory fails only that attempt.

**Rejected.** Sharing alone would leave the growth for transactions that began in different checkpoints. A hard limit for the whole
node would let the sources of one query evict each other for ever.

**Test.** `RestoredPinsTest`.

**Cost.** If transactions from before a restart alternate between more than three checkpoints of a source, their queries restore
them again, which needs the object store.
