# The query history is a bounded log on each node

Nobody could see who had run what. Recording must not slow a query that takes 100 µs, and a flood of those must not erase the record of a `GRANT`.
Only the last option was built.

| Option | Assessment |
| --- | --- |
| A writable table | Each commit is a catalog version, so every node would write one per flush, and compete with analysts' commits. |
| Segments in the object store | They would outlive a node. But the tail needs a request to each node anyway, small objects need compaction, and the history would be unreadable in the store outage that it should explain. |
| **Files on each node, read like the other system tables** | A session appends to a lock-free queue, and one thread writes each second without a sync. The history of a stopped node is missing until it starts. |

There are four logs with separate limits, because one ring would hold seconds of key lookups. A query fetches one segment per morsel, so the gateway's
memory does not grow with the number of nodes.

Redacting by statement kind is not enough: `ALTR USER ana PASWORD 'x'` has no kind, and a comment can have the previous password. Text that does not parse is not stored, and redaction drops comments.
A task's CPU time was added only after its last row had been read, so short queries would have shown 0. It is now added before the result ends.
