# J8: a revocation trusted refused connections

**Found by** comparing the code with kube-proxy, which rejects connections to a Service without endpoints:
`tools/repro/operator/revoke_trusts_refused_connections.py`.

**How it showed.** Nodes 2 and 3 reached neither node 1 nor the object store, and the partition refused connections. `DROP ROLE` on node 1
succeeded, and the role read new rows on node 2 15 s later.

**Cause.** The fix of [H132](h132-revocation-misses-a-majority.md) counted a node that refused a connection as stopped, because a stopped
node reads the object store when it starts. No packet tells a stopped process from a firewall.

**Fix.** A node has a revocation only if it has acknowledged the version, or has answered two probes of the object store. Only the operator can
exclude a node, with `--lost-nodes` or `admin replace-node`.

**Rejected.** Counting the recorded end of a process, as a [takeover](j9-refused-connection-counts-as-an-ended-process.md) does. A starting node
confirms its catalog before it records its start, so that would need another ordering rule, and it would only remove an error while most nodes are stopped.

**Test.** `CatalogConfirmationTest.revocationFailsWhileAMajorityMayLackIt`. Three tests had used a refusal to stand for a stopped node, and so asserted the bug.

**Cost.** While a majority is stopped, a revocation is stored and fails with `08007` after 10 s. In a larger cluster two stopped nodes suffice, if the
statement's node has started, or has skipped a catalog version, since it last heard from them.
