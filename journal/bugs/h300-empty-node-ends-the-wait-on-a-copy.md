# H300: after a put-back, a node with an empty disk locked out the nodes with the saved rows

**Found by** a review of the fix of [A14](a14-put-back-store-forks-the-catalog.md), and reproduced by `tools/repro/operator/empty_node_ends_the_wait_on_a_copy.py`.

**How it showed.** Node 1 had missed a table and 1,000 rows, and waited for a majority. A new gateway started, and both began to run. Nodes 2 and 3
were then refused, and told to empty their data directories. So was node 3 if node 2 had lost its disk and started before it (`--lost-disk`).

**Cause.** A node without its registered disk never waited: it deleted `probes/rollback` and wrote a catalog version. Its arrival also counted toward the
majority, although it had forgotten what it saved with the absent nodes.

**Fix.** Such a node waits too if the store shows a put-back: `probes/rollback` in place, or else the arrival of a node with its registered disk, which a drill lacks.
The wait lasts while an absent node forms a majority with the other absent ones and those with empty disks.

**Left.** A node with an empty disk that starts before all others sees a drill or an ordinary start. The manual says to start another first, or else to put the copy back again.

**Test.** `PutBackStoreTest.nodeWithAnEmptyDiskDoesNotEndTheWait`.

**Cost.** After a put-back with one lost disk of three, all three nodes must start.
