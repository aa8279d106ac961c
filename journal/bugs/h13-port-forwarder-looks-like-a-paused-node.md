# H13: a node with a new disk refused to start behind a port forwarder

**Found by** an independent test of the operator's tools: `tools/repro/operator/new_disk_behind_port_forwarder_is_refused.py`.

**How it showed.** With a TCP proxy at its advertised address, an empty node exited at every start: "node 3 is running ..., although
it may be paused". Release 0.3.0 started.

**Cause.** The fix of [A20](a20-empty-node-takes-a-paused-id.md) took any accepted connection for a paused predecessor.

**Fix.** The node also reads from the connection for 5 s. A forwarder that cannot reach its target closes or resets it, and the
kernel of a paused process does not. The check for running nodes on a renamed store uses the same test. A forwarder that keeps such a
connection open for longer still looks like a paused node.

**Rejected.** Skipping the check for a node with the registered address would let a copied configuration take a paused node's id.

**Test.** `NodeRegistrationTest.portForwarderWithoutItsNodeDoesNotHoldTheId`.

**Cost.** The refusal for a paused node comes 5 s later.
