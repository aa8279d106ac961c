# A23: a second `cluster start` returned early or lost a node

**Found by** an independent test of the operator's tools: `tools/repro/operator/concurrent_cluster_start_loses_its_nodes.py`.

**How it showed.** A start returned while the SQL port was closed. After concurrent starts, `cluster stop` succeeded and left
the node running.

**Cause.** A start waited only for the processes that it had launched. Two starts could both launch a node, and the pid file
then named the one that had exited.

**Fix.** The options and the pid files change only under a file lock, which is held until the new process shows its final
command line. A start also waits for the SQL port of each node that another command has launched, and launches the node
itself if that process ends.

**Rejected.** Holding the lock until the nodes are up would make `cluster stop` wait for minutes behind a start that hangs.

**Test.** `ConcurrentStartTest`.

**Cost.** None.
