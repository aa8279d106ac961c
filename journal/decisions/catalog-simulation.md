# Simulating registration and the catalog

**Problem.** The put-back and takeover bugs were found by scripts that take a minute per case, and that cannot pause a node between two requests.

**Options.** Registration and propagation block on the store and on each other, and the simulator runs events.

| Option | Result |
| --- | --- |
| Rewrite them as state machines | Rejected without trying: they are cold paths, and read best as sequential code. |
| Simulate only the non-blocking parts | It cannot put a pause or a put-back inside a commit, where three of the faults below were. |
| Real threads, of which the scheduler runs one at a time | Chosen. `CatalogEnvironment` supplies time, waits, executors, the disk and peer ports. A seed takes 0.15 s. |

The log is a model: two connected members save a transaction. The checker knows the true parent of every version.

**Does it find the bugs?** Each fix was removed by itself:

| Without | Failing seeds |
| --- | --- |
| The stop of a running node whose catalog drops data ([J18](../bugs/j18-paused-node-restores-its-drop.md)) | 1 of 100 |
| The process ids in the peers' exchange (J18) | 4 of 100 |
| Branch ids | 5 of 100 |
| Proof that absent nodes have ended, at a new S3 endpoint | 11 of 100 |
| The check of a new version's predecessor | 2 of 500 |
| The reservation of the next version before a newer catalog is stored again | 1 of 500 |

The first draft passed 1,600 seeds and found J18 in none: before a put-back it killed one more node, which was the only one with the `DROP`. The second
missed the exchange, because nothing modelled the watermark reports that make a node ask for a peer's catalog at once.

**What it found.**

- Two empty nodes took over two members' ids at once. Each counted the other's old process as a running copy, and the transactions that only those two had
  were lost. A takeover now fails if its own holder answers during the probe, or if a disk that answered is replaced before it commits.
- A paused node's tombstone landed beyond the end of a store that was put back. When the history reached it, every node waited for a version that never existed.
  The writer now checks that its successor exists.

**Forks older than 256 versions.** A catalog has the ids of its last 256 versions, and each commit to a writable table is one.

| Option | Result |
| --- | --- |
| Treat any greater distance as a fork | A node that was down for a minute would need an operator. |
| Keep each version's id in its tombstone | It does not help a node that is far ahead of the store, which is the usual put-back. |
| Keep the id of the first version after each start of a process | Chosen, since a put-back is followed by starts. The last 512 are kept, and an older catalog counts as forked. |

**Cost.** A commit reads two more objects, one of them after it has released the node's lock.

**Left.** A store has no condition across keys. A node that is paused inside a put, and then killed before its next request, can leave one foreign object. The procedure therefore still stops all nodes.
